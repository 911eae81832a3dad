# X23: a full disk ended the worker's expiry thread

**Found by** an independent tester of the core, from an earlier tester's lead.

**Symptom.** With a disk that was full during an encoding and for 80 seconds more, the worker logged "A thread failed". By the code, it then released no idle shard or descriptor until it restarted.

**Cause.** `EncodedShardCache.expireIdle` wrote the blocks of a file whose background write had failed. That threw `DISK_FULL`, which the thread did not catch.

**Fix.** The fix of H5 had already removed it, without a test: idle columns that cannot be written are dropped. The thread's other two steps write nothing, since staged shards are deleted and the blocks of
segments are on disk from the start.

**Tests.** `IdleExpiryTest.dropsIdleColumnsThatCannotBeWritten` fails with "Cannot write to the cache directory" if that handler throws again. The tester's script, on a full tmpfs, sees no thread fail.

**Cost.** A later job encodes the dropped columns again.
