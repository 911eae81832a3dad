# H18: each cache file that was read kept a descriptor

**Found by** an independent tester of the core.

**Symptom.** A worker with 4,596 small shards and a limit of 4,096 open files completed its first job. After a restart or 80 idle seconds, the next job was `held` because a shard "has changed, is missing or
cannot be reached", and the worker accepted no connections.

**Cause.** `CacheFile` opened a published file on its first read from disk, and closed it only after an idle minute. Copies of segments did the same. At the limit, the failed open counted as damage, which
deleted the intact files. The scan that should replace them could not open the source file either.

**Fix.** At most 256 published files keep their descriptor. A file without one of these permits is opened and closed for each read. A least-recently-used list was rejected: closing another file's
descriptor takes that file's lock, and scans of all shards defeat such a list anyway.

A failed open of a file that `access(2)` finds readable no longer removes columns, segments, saved dictionaries or staged shards. It is still `STATE_LOST`, which the driver retries for two minutes. A
missing or unreadable file still counts as damage, because only a new encoding repairs it.

**Not changed.** A source file that cannot be opened is `SHARD_UNAVAILABLE` for any reason. That holds the job and deletes no cached column. A cache file that cannot be opened at startup is deleted; the startup has one
of them open at a time.

**Tests.** `CacheDescriptorsTest.boundsTheDescriptorsOfPublishedFiles`, `keepsAShardWhoseFileCannotBeOpened` and `keepsASegmentWhoseFileCannotBeOpened` failed before the fix. The guards of saved dictionaries and
staged shards have no test. The tester's script ends `complete` with the first job's checksum and about 400 descriptors.

**Cost.** Beyond 256 files, one open and one close for each block that is read from disk. It was not measured.
