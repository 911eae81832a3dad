# H2: a job beside a snapshot on S3 Parquet deadlocked a worker

Found by an independent tester of the connectors. On a worker with one compute thread, a job and a `snapshot create` of the same user both hung, and a cancel freed nothing.

## Cause

`ColumnDescriber` opened its shard inside a compute task. Opening an S3 Parquet object waits for one of eight download permits. The scans held all eight, and waited for
the compute thread.

## Fix

The shard is opened, and its splits are read, on the request's virtual thread. Only parsing is a compute task. The other readers of shards (`StagingArea`, `ShardPass` and
`ShardChecksums`) already worked so. Deletes are loaded before the data file takes its permit, so no reader holds two.

## Test

`ColumnDescriberTest.opensTheShardWithoutOccupyingAComputeThread` opens a file only after another task has run on the single compute thread.

## Cost

None.
