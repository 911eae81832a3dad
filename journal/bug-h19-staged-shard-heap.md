# H19: many small, wide shards exhausted a worker's heap

**Found by** an independent tester of the core.

**Symptom.** `snapshot create` on 3,000 CSV files of 50 rows and 60 columns fails with an `OutOfMemoryError` on a worker of 256 MB. The worker's heap stays full, so other snapshots fail too.
With 1,500 files the snapshot is created, and its job ends the worker. With 1,000 the job completes.

## Cause

| Heap outside the pool | Size |
|---|---|
| Each column of each staged shard has two tables with their locks and buffers | About 1.5 KB |
| Each column of each encoded shard stays indexed while it is in the cache | About 500 bytes, with its block |
| A job scanned about a thousand shards at once | The buffers of each scan |

## Fix

`ColumnBudget` allows one staged column for each 4 KiB of the heap. That is 1,024 files of 60 columns on the worker above, so the table of 1,000 files still passes.

- Beyond the budget, unpinned shards are released, so a snapshot of any number of files can be created.
- A run pins all its shards. One that alone exceeds the budget fails with `limit_exceeded`, and names the limit. Runs that exceed it only together retry.
- Encoded columns beyond the output of one run count a quarter each, and idle ones are evicted.
- The staged columns are reserved in the pool if it has room, up to a quarter of it.
- A run scans 16 shards at a time on a worker, or one for each thread. Each run has its own permits, so no user waits behind another.

On the same worker, the snapshot of 3,000 files now takes 7 s, and its job is refused after 2 s. Another table then completes. These are single runs on an overloaded machine.

**The limit remains.** To lift it, the tables of a finished scan must be stored as blocks, which can spill, or a run must pin only some shards at a time.

## Failed attempts

1. Reserve 1,280 bytes for each column in the pool. The snapshot was created, but the job exhausted the heap, and in one of two runs the worker exited. It also broke two existing tests: a scan must work
   while other jobs hold the whole pool, and a pool of 64 KB must encode a small table.
2. Reserve 2,048 bytes, leave the first sixteenth of the pool's size unreserved, and let a scan without memory discard its shard. The worker stayed up, but the job had not ended after nearly five minutes.
   It retried with a full pool, in which each growth of a table runs the reclaimers. Another table's snapshot waited about 70 seconds behind it.
3. Bound only the staged columns. The third of several tables of 1,000 files then ended the worker, because the cache kept the encoded columns of the first two.

## Tests

`ManySmallFilesTest` runs the table of 3,000 files, and then three of 1,000, on a worker process. `StagingMemoryTest` covers the reservation.

## Cost

- A table a little above the limit, which may have completed before, is refused.
- Near the limit, a job evicts other snapshots' columns, and waits until they have been idle for a minute: the third table's job took 55 s, the first one's 8 s.
- Jobs that keep the budget full for two minutes end another one with `out_of_memory`.
