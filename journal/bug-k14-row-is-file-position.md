# K14: `_row` was not the position in the file

A documented limit, which an independent tester of the inputs showed under default settings. After a `DELETE` with a deletion vector, the documented anti-join removed a unique row and kept the duplicate.

## Cause

`_row` was the row's index in its shard. That index skips deleted rows, and starts again in each range of a large file, whose `_shard` (`PATH@OFFSET`) also matched no file name.

## Fix

The worker that reads a listed row also returns its position. A Parquet batch knows it, and passes it through the filter of deleted rows. For a range of a CSV file, the driver adds the row counts of the earlier ranges. `_shard` is the
file's path. The witnesses of `explain` and of contracts use the same numbers.

## Tests

`LakeListingTest` and `SharedTablesTest.listsRowsByTheirPositionInADividedObject`.

## Cost

Eight more bytes for each row while a listing is sorted. Listings that earlier releases stored keep their numbers, and must be computed again.
