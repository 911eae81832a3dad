# H54: another user's refused snapshot ended a running job

**Found by** an independent tester. A job of high priority ended `partial` with `disk_full` in 6 of 6 runs, while another user asked for a snapshot that exceeds `--cache-size`. The job wrote nothing to the cache.

**Cause.** A reservation that the pool would refuse asks the caches to release memory. `BlockCache` tried to spill the blocks of the other user's scan to the full cache, and that `DISK_FULL` left `MemoryPool.reserve` in the job, for which it is final.

**Fix.** `MemoryPool` takes the failure of any cache as "nothing released", and asks the next one. The caller thus gets its memory or `MEMORY_EXHAUSTED`, which it retries. `BlockCache` also goes on to the other stores after one has failed.

**The same mistake elsewhere.** These were read, and pass no foreign failure on: the evictors of `CacheDirectory` only log a failed deletion; `BackgroundWriter` and `FileDownloader` complete their futures normally, and the waiter repeats the work;
`SharedRuns` shares only the failures of one snapshot, and turns a cancellation into `UNAVAILABLE`; `StagingArea` shares only finished scans.

**Test.** `FailedSpillTest`.

**Cost.** None.

## A cache that another user's scan has filled

Ten users ran mixed work on workers with a cache of 100 MiB. A small snapshot was refused as `disk_full` while two far larger ones were scanned: the error went to whoever wrote next.

The scans of a new snapshot are now the last tier of eviction (`SnapshotScans`). When a write of codes or a spill finds nothing else, the snapshot whose scans use the most of the cache is refused, which may be the writer's own.
The output of a stage evicts no scan, since its job can go on in smaller waves.

A first version also let the spill of a block evict a scan, although that block can stay in memory. A snapshot that barely fits was then refused in 23 of 31 requests, against 13 of 51 before, so such spills evict none.

**Rejected.** A reserve of the cache for jobs would refuse tables that fit today, and would not separate two snapshots. Retrying a refused write would let the oversized scan fill the cache again.

**Test.** `SnapshotScansTest`.

**Cost.** A job that does not fit the cache even alone can now take a concurrent `snapshot create` with it.
