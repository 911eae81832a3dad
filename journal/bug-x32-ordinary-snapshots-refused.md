# X32: snapshots that 0.3.0 accepted were refused

Found by an independent tester of the fixes to the connectors. All three are regressions.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A `uint64` of 2^63 + 1 in one shard, and a double in another, refused the snapshot | Since W19 these types merge to double, and since W30 creation decodes the first rows. The snapshot cannot exclude a column. | If the merge converts integers to double, `InexactIntegers` reads them in a second pass of the inference, and marks the column as incomparable if no double equals one | `SchemaInferenceTest` |
| Under a data root that is a link, an intact data file of a Delta table "may have deleted rows" | Real paths went to a store that expects the root's own spelling | `NamedFiles` makes them relative to the real root | `SharedTableTest.readsAnIntactDataFileUnderADataRootThatIsALink` |
| A repeated request id on a stored Delta snapshot with a `CHAR` column reported a change | The new `StoredField.padded` made the schemas differ | The comparison ignores it | `SharedTableTest.verifiesASnapshotThatWasStoredWithoutThePaddingOfItsColumns` |

The first fix covered only `uint64` and decimals. A test then showed the same refusal for `int64`, so it covers all integers. Undoing the merge would make small
unsigned ids incomparable again, and the footer's bounds cannot show that a large value such as 2^63 is exact.

## Cost

A table with a column that is an integer in some files and floating point in others has each footer read once more, and each integer file of that column. This was not timed.
