# H79: read errors on one worker's cache stalled every job, although replicas existed

**Found by** an independent tester of the core, who injected EIO into the reads below `cache/`, while writes and the probe worked.

**Symptom.** A profile encoded its table 1,072 times in 780 s, and a join failed as `driver_lost` after 620 s. The join's 3 MB of values had become a scratch file of 870 MB.

**Cause.** `DiskHealth` knew only write errors and slowness, so each retry chose the same worker. `ScanStore` forgot its shards after a failed read, but kept the file, to which the retry appended.
A job that is held for a changed shard file appended in the same way.

**Fix.** A failed read of a cache or scratch file degrades the disk for 60 s, so encodings, joins and shuffles [move to replicas and copies](bug-h61-slow-disk.md). A degraded worker can still reduce, own a dictionary or have an only copy.
So after errors in 20 separate seconds it cuts itself off for 60 s, and the ordinary recovery from a lost worker applies. Each attempt of a join's scan has its own file, which is deleted once it has no verified shard.

**Rejected.** Going down at the first error: one bad sector would hold every job that has an only copy there. Counting the background retries of an unreadable file: that sector would degrade its worker for days, so a file counts once. The first version counted it again after any successful read, and a tester took an idle worker down with one bad sector, beside which each retry read a good one. Only the tester's script, which injects that error, shows it.
A file for each shard of a join: a worker can have thousands.

**Tests.** `DiskSpeedMonitorTest.avoidsADiskAfterAReadErrorAndTakesItDownOnlyIfTheErrorsPersist`, `CacheReadErrorTest.hidesAFileUntilItIsReadable`, `ScratchFileTest` and `ScanStoreTest`.

**Cost.** After a single read error, running searches copy that worker's rows. While errors persist, jobs with an only copy there are held for 60 s at a time.

**Limit.** A wrong checksum counts only in a scratch file. In a file of codes it may stem from an earlier crash, and only causes a new encoding.
