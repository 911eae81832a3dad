# H42: one hung file stopped the retries of all others

**Found by** a review of the fix for [H38](bug-h38-read-error-drops-copy.md).

**Symptom.** The encoded files of two snapshots were their last copies, and had read errors. Those of the first then hung, and those of the second recovered. A job on the second stayed `held`. No answer was wrong.

**Cause.** One thread ran all retries of a worker, and the expiry of its idle state.

**Fix.** Each retry has its own thread, for which `ReadRetrier` waits at most 5 s. The rounds no longer run on the expiry's thread, which can wait for the lock of a hung file.

**Test.** `CacheReadErrorTest.retriesOtherFilesWhileOneReadHangs` and `expiresIdleSegmentsWhileARetryHoldsTheLockOfItsFile`. With separate processes and a named pipe as the hung file, the job completes.

**Cost.** A platform thread for each retry. Reads that take over 5 s overlap.

**Limits.** While 64 reads of one cache hang, it starts no other.

**Deletion.** A read held the lock of its file, so deleting or evicting that file blocked the whole cache. A read of a published file now borrows the descriptor, and holds only a lock of its own.
`dropsASnapshotWhileAReadOfItsFileHangs` replaces a test that held the file's lock itself, which no read does any longer. It hangs a real read on a named pipe. If the whole disk hangs, the unlink blocks too, and [the worker counts as down](bug-h23-hung-disks.md).
