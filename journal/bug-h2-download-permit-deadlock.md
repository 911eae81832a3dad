# H2: a job beside a snapshot on S3 Parquet deadlocked a worker

Found by an independent tester of the connectors. On a worker with one compute thread, a job and a `snapshot create` of the same user both hung, and a cancel freed nothing.

## Cause

`ColumnDescriber` opened its shard inside a compute task. Opening an S3 Parquet object waits for one of eight download permits. The scans held all eight, and waited for
the compute thread.

## Fix

The shard is opened, and its splits are read, on the request's virtual thread. Only parsing is a compute task. The other readers of shards (`StagingArea`, `ShardPass` and
`ShardChecksums`) already worked so. Deletes are loaded before the data file takes its permit, so no reader holds two.

One read remains on a compute thread: the second pass over a CSV file that has an ambiguous or malformed row. It takes no permit, so it cannot deadlock, and the pool's overflow threads serve other
accounts meanwhile. While S3 is down, it delays the same account's tasks until its retries end.

## Test

`ColumnDescriberTest.opensTheShardWithoutOccupyingAComputeThread` opens a file only after another task has run on the single compute thread.

## Cost

None.
