# W5: a table on one worker hid the other workers' shards

Found by an independent tester of the connectors. One worker had a Delta table at the path. Another had plain shards there, or its own table and was down. The job
completed on the first worker's rows.

## Cause

`SharedTable` treated "does not answer" and "has other files" as "does not have the path", and never asked workers that were marked dead.

## Fix

A table in a directory follows the rule of plain files: every registered worker must answer, and their number must reach a declared size, unless `--expect-shards` or a catalog
states the table. Workers without the table list the path, and any data file there is refused. A worker that misses the request to resolve a catalog name
is reported as absent, not as unconfigured.

Accepting a loss when two live holders agree was rejected: both may be stale copies.

## Tests

`SharedTableTest.refusesATableIfAnotherWorkerHasPlainFilesAtItsPath` and `needsEveryWorkerOrAShardCount`, for Delta and Iceberg.

## Cost

Availability: while a worker is down, a snapshot of a table in a directory needs `--expect-shards` or `cluster remove-worker`, even on a shared file system.
Tables in S3 or in a catalog are unaffected, and so is the loss of a worker during the scan.
