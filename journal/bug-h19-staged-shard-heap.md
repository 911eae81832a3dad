# H19: staged shards take heap outside the pool (open)

**Found by** an independent tester of the core.

**Symptom.** `snapshot create` on 3,000 CSV files of 50 rows and 60 columns fails with an `OutOfMemoryError` on a worker of 256 MB. The worker's heap stays full, so other snapshots fail too.

**Cause.** Each column of each staged shard has two tables with their locks and buffers, and each shard has its own copy of the schema. A class histogram gives about 1.5 KB for each column and shard, which
nothing reserves. The pool therefore sees no reason to evict the shards, and a failed creation leaves them for ten minutes.

**Failed attempts.** Neither was kept.

1. Reserve 1,280 bytes for each column in the pool. The snapshot was created, since scanned shards were now evicted. But a job pins all its shards and prepares about a thousand at once, whose buffers are not reserved
   either. The job exhausted the heap, and in one of two runs the worker exited, which is worse than the refusal. It also broke two existing tests: a scan must work while other jobs hold the whole pool, and a pool
   of 64 KB must encode a small table.
2. Reserve 2,048 bytes, leave the first sixteenth of the pool's size unreserved, and let a scan without memory discard its shard. The existing tests passed, the snapshot was created, and the worker stayed up.
   But the job had not ended after nearly five minutes. It retried with a full pool, in which each growth of a table runs the reclaimers, and those sort all block stores. Another table's snapshot waited about 70 seconds behind it.

**What a fix needs.** A reservation alone cannot make this job complete, because its 180,000 pinned columns exceed the heap. The tables of a finished scan must be stored as blocks, which can spill, or a run must
pin only some shards at a time. The scans in progress need a bound too, and one that does not queue another user's scan behind them.

**Way around it.** Fewer and larger files, more workers, or a larger heap. The same rows in 30 files pass.

**Tests.** `StagingMemoryTest.reservesTheColumnsOfStagedShardsAndReclaimsThem` is an expected failure. It covers the missing reservation only: the first attempt passed it, so a fix must also complete the job above.
