# X47: one worker's failed disk ended every job as `partial disk_full`

**Found by** an independent tester of the cluster under faults.

**Symptom.** One state directory of four returned EIO, and every shard had a replica. Each job on a new snapshot ended `partial disk_full`. The worker was listed as alive, and no log named it.

**Cause.** Cache and scratch files report nearly every write error as `DISK_FULL`, which ends a job. Nothing made a worker with a broken disk count as down.

**Fix.** `DiskMonitor` overwrites one block of `cache.probe` every second. While that fails with EIO, EROFS or EUCLEAN, the worker suspends its transport, which the others see as a partition. A handler or driver that
fails with `DISK_FULL` or `INTERNAL` first waits for a new probe, so its failure cannot leave the worker before the suspension. [H23](bug-h23-hung-disks.md) uses the same mechanism.

**Rejected.** Exiting would turn a short fault of shared storage into the loss of every worker. `UNAVAILABLE` from the failed write would leave the worker alive, so it would get drivers and be retried without end.
Treating every error but ENOSPC as a fault would take a worker down for a lack of file descriptors.

**Tests.** `DiskFaultTest.usesTheReplicaOfAWorkerWhoseDiskFails` and `movesADriverWhoseDiskFails` end `partial` without the wait for a probe. On an ext4 image that was shut down, the tester's three jobs are complete.

**Cost.** One write of 4 KiB a second. A job whose only copy of a shard is on that worker is `held`, as after a crash.

**Limits.** An error that spares the probe file, such as one bad sector, still ends a job as `disk_full`. Errors are recognized by their English messages, since Java exposes no error number.

**An unmounted disk.** A failed disk that was then unmounted gave ENOENT, and so counted as healthy again. Only a successful write now ends a failure (`keepsAWorkerDownWhoseFailedDiskIsUnmounted`). The same tester found
that the modes of the probe files were not corrected at the start.

**Other languages.** The next tester showed that under `de_DE.UTF-8` the C library translates those messages, so the disk counted as healthy. The launcher now sets `LC_MESSAGES=C`, and keeps the locale's encoding
(`LocaleTest.getsTheSystemsMessagesInEnglish`). A JVM that is started without the launcher needs that variable too.

**Expected failure.** `DiskFaultTest.usesTheReplicaOfAWorkerWhoseWriteErrorsSpareItsProbeFile`, for an error that spares the probe file.

**Why it stays.** A write error with free space could count as a fault of the disk, but the next probe would succeed and end it. The worker would then come and go, and a job without a replica would retry for ever instead of ending.
A fix needs a probe that repeats the failed operation, for each kind of file.

## Errors that spare the probe

The worker need not go down at all. `SharedDisk` records a write that fails twice although the disk has room. For 30 s from the first such error, the worker reports `DISK_FULL` as `STATE_LOST`, so the work is repeated. Until 60 s after
the last, its replies say that its disk is degraded, so an encoding prefers a replica, and [copies take over](bug-h61-slow-disk.md). A job without either ends after those 30 s, which answers the objection above.

Such an error is recognized by the free space, and not by its text. The English texts of ENOSPC, EDQUOT and EFBIG only keep a quota or a race from counting as a fault.

The expected failure above now passes. **Cost:** without a replica, the job ends 30 s later.

A join still read its files on the same worker again, and ended as `disk_full`, which an independent tester reproduced. It now moves off a degraded disk by the policy of [H61](bug-h61-slow-disk.md)
(`DiskFaultTest.joinsOnTheReplicaOfAWorkerThatCannotWriteScratchFiles`). [Read errors](bug-h79-read-errors-stall-jobs.md) use the same mechanism.
