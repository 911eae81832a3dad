# X2: a full disk ended a job with `internal`

**Found by** an independent tester who ran the cluster under load and faults. With the driver's disk full, approximate searches and checks ended `failed internal` after all their work was done.

**Cause.** Each rule job wrote its report to a scratch file, and only some users of scratch files classified a failed write.

**Fix.**

- A report is delivered from memory, where it is anyway, so these jobs now complete. Only a listing uses the disk.
- `ScratchFile` itself reports a failed creation or write as `disk_full`. That covers the external sorts too.
- An approximate search that a full disk or exhausted memory stops ends `partial` with its whole levels, like an exact one. It used to fail.
- A listing that has under 1 MiB of room fails with `disk_full`, and no longer with `limit_exceeded`.

**Tests.** `FullWorkerDiskTest` runs those jobs on a real, full file system; its first job was `failed internal` before the fix. `FullDiskTest.namesTheFullDiskOfAScratchFile` got an `IOException`.

**Cost.** The driver holds the bytes of a report until the leader has fetched them.
