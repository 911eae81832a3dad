# W95: `_row` did not count skipped layout rows

**Found by** an independent tester of the clients.

**Symptom.** Under `--layout-rows skip`, the documented anti-join removed a unique row and kept the duplicate, if an empty row or a repeated header preceded them. Witnesses had the same numbers.

**Cause.** The fix of [K14](bug-k14-row-is-file-position.md) gave only Parquet rows a position in the file. For CSV, `_row` remained the index among the rows that the parser keeps.

**Fix.** The parser counts the rows that it omits from a split, and `ShardPass` sums them over the earlier splits. For a file that is divided into ranges, the driver requests the count of each earlier
range (`CountSkippedRows`).

**Rejected.** A count that is stored with each shard would be absent from existing snapshots and cached scans.

**Tests.** `ListingAntiJoinTest`, which runs the manual's query, and `SharedTablesTest.listsRowsByTheirPositionInADividedObject`.

**Cost.** The parser stores one more integer for each row of a batch. Under `--layout-rows skip`, a listing or a set of witnesses in a divided file also reads that file's earlier ranges once. Neither was timed.
Stored listings keep their numbers, and must be computed again.
