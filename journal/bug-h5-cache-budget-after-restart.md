# H5: after a restart, the cache's budget exceeded the disk

**Found by** an independent tester of the state that jobs carry between nights.

**Symptom.** With eight nightly snapshots and one restart, nothing was evicted any more. The disk filled, and each later job ended `partial` with `disk_full`, although every cached column was idle.

**Cause.** The default `--cache-size` is 80% of the free space plus what the cache holds. That sum counted each path, and an encoded file has one hard link for each snapshot. Besides, only the budget
caused evictions, and never a write that failed.

**Fix.** The sum counts each file once. A cache write that fails evicts idle files until the disk has room for it, and is repeated; that also covers a disk that other programs fill. An error on a
disk with free space evicts nothing. The thread that releases idle blocks now writes outside the cache's lock, which an evicting writer needs. It drops columns that it cannot write, where it used to
die of the exception. That last change was made from the code and has no test.

**Tests.** `WorkerCommandTest` links one file eight times. `FullDiskTest.evictsIdleFilesIfAWriteFindsTheDiskFull` writes 64 MiB to a real file system of 16 MiB. Both failed before the fix.

**Cost.** None while the disk has room.
