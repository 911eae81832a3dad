# H22: a job ended with `disk_full` although idle cache could be evicted

**Found by** an independent tester of the core.

**Symptom.** Other files fill a worker's disk. A listing or a join then fails with `disk_full`, and a large result ends `partial`, while the encoded columns of an unused snapshot stay on that disk.

**Cause.** Only a `CacheFile` evicted after a failed write. A `ScratchFile` knew a directory and no cache. The limits of a result and of a listing followed the free space alone.

## Fix

`SharedDisk` has the one loop that repeats a write after an eviction. Cache files, scratch files, checkpoints and the copies of S3 objects use it; the last two had the same mistake.

The limits of a result and of a listing evict when they are reached, but not if the whole cache would be too little. Otherwise each hopeless listing would empty the cache.

| Left as it is | Because |
|---|---|
| Baselines evict nothing | They are a cache themselves, and a failed write costs only time |

Uploads were refused by the leader, which saw only the free space. Heartbeats now have the size of the cache too, a worker that needs it is chosen last, and each chunk evicts for the rest of its file.
The leader cannot tell idle cache from used cache, so the write can still fail with `disk_full`.

## Tests

`FullDiskEvictionTest` runs a listing, a join and a large result on a real, full file system; all three ended with `disk_full` before the fix. Its fourth case requires that an oversized listing evicts nothing, and its fifth is an upload.
`FullScratchDiskTest` fills the disk in the middle of a download. The eviction for a checkpoint has no test of its own.

## Cost

A job with large scratch files can evict other snapshots' columns, which their next job encodes again. A result that turns out to fit no disk does so too, since its size is unknown while it grows.
