# W25: an empty Delta commit, or a data file that differs from the log, was accepted

Found by an independent tester of the inputs. A commit of 0 bytes counted as one without actions, so overwritten rows returned. A data file that its former writer
had overwritten was read with its new rows. Iceberg accepted such data and delete files too.

## Cause

A JSON commit is well-formed after any cut at a line end. Of an `add` action or a manifest entry, only the path was used.

## Fix

| Evidence | Where |
|---|---|
| A commit has an action, and the `num_added_files` and `num_removed_files` that delta-rs records | `CommitCensus` |
| `numFiles`, `tableSizeBytes` and `numDeletedRecordsOpt` of the version's `.crc` file, which Spark writes | `LogDirectory` |
| No file is live with two deletion vectors | `DeltaTable` |
| The size of each data file and Iceberg delete file | `TablePaths.checkSize`, and `LocalStore.openFile` on the worker that reads |
| Each file's recorded rows, less its vector's cardinality, against the scan | `SharedTable.checkRowCounts` |

Row counts are compared after the scan, because reading every footer in advance would cost a request for each file on every night. Spark's
`numFiles` metric is not used, since the `.crc` file is exact. A check for a `.crc` file after the last commit was written and removed: Delta Kernel has one.

A commit that is cut at a line end, without metrics or a `.crc` file, equals a valid smaller commit, and cannot be noticed.

## Tests

The tests of `DeltaTableTest` and `LakeTableTest` on empty and cut commits and on files that differ from the metadata, and two of `SharedTableTest` on data files. Tables that
delta-rs 1.5.0 had appended to, deleted from, updated, merged, compacted, restored and checkpointed, with and without a change feed, were still read with its row counts.

## Cost

The statistics of each `add` action are read and parsed. Logs that tests wrote with the placeholder `"size":1` now record the real size.
