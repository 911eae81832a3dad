# W18: listings changed types and values, or ordered rows by manifest id

**Found by** independent testers of rules and listings, and of inputs.

| How it showed | Cause | Fix |
|---|---|---|
| Shards in milliseconds and microseconds gave INT96, from which pyarrow read 9999-12-31 as a day of 1816 | The type of mixed units is that of INT96 files | Workers report what the files and the listed values need (`StoredForm`). The listing has microseconds, or nanoseconds if a value needs them. |
| `uint8` became `int16`; JSON became a string | The comparison type drops both | The same report |
| -0.0 became 0.0 | The reader makes the two equal for the comparison | Rows for display are read under a type name that keeps the sign. `--keep-by` still takes the two as equal. |
| 24:00:00 became 00:00:00 in CSV | The formatter wrapped the day | It prints 24:00:00 |
| With the ids `part-2` and `part-10`, the row of `part-10.csv` was kept | The order used a shard's id unless it ended in the path | It uses the path |

**Rejected.** The finest unit of the shards: nanoseconds do not hold 9999-12-31, which a shard in milliseconds may have.

**Tests.** `LocalListingTest`: `keepsNegativeZeroAndTheEndOfTheDay`, `keepsUnsignedAndJsonTypes`, `writesTimestampsOfTwoUnitsInOneThatHoldsBoth`. `RuleJobFilesTest.ordersTheShardsOfAManifestByTheirPaths`.

**Cost.** Stored listings have format version 3, with four more bytes for each column; versions 1 and 2 are read as before. Each read of rows opens a Parquet footer once more.
All NaNs are still written as one.
