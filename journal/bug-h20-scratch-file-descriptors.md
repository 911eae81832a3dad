# H20: each staged shard that spilled kept five descriptors

**Found by** an independent tester of the core.

**Symptom.** `snapshot create` on 1,500 Parquet files, on a worker with a heap of 128 MB and a limit of 4,096 open files, failed with `disk_full`, "Too many open files", on a disk with 70 GB free.

**Cause.** Each staged shard has its own scratch file. That file was unlinked at once, so its writer and its four readers had to stay open until the shard was released.

**Fix.** At most 64 scratch files are unlinked and stay open. A further one keeps its `.tmp` name, is opened for each read and write, and is deleted with its store. A worker deletes such files when it starts,
and the command line deletes its scratch directory when it exits. One shared scratch file was rejected, because it would need an allocator of ranges to return the space of one shard.

A creation that fails halfway now closes and deletes what it has made.

**Not changed.** A cache write that fails because something else has used up the descriptors is still `DISK_FULL`, with the system's reason in its message. Java gives no errno for a failed open.

**Tests.** `CacheDescriptorsTest.boundsTheDescriptorsOfSpilledScratchStores` failed before the fix. The tester's script gets its snapshot and a complete job, with 458 descriptors.

**Cost.** Beyond 64 spilled stores, one open and one close for each access, and one read at a time in each file. It was not measured. After `SIGKILL`, a local `keymine profile` leaves those files in its private
temporary directory.
