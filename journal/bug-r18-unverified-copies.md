# R18: a copy counted although its file had never been read

**Found by** a review of the source, after followers began to copy a result while it grows.

**Symptom.** One bit of a follower's temporary file was flipped during the copy. The job became `complete` with that copy as the second of two, so the loss of the leader's disk would have lost the result.

**Cause.** The checksum was computed from the bytes on their way to the file. The same mistake, or a weaker check, was elsewhere:

| Copy | What was verified |
|---|---|
| A result or a restored upload, on the leader and on followers | The stream |
| A new upload | That the workers' copies equal each other. With one worker, changed rows were confirmed as the table |
| The first copy of a spool | The stream. Only a second copy would have revealed damage |
| A repaired or handed-over copy | The page cache, before the sync |
| The file of `backup create` | The page cache |

**Fix.** Each is read after its sync with `DirectIo.readFromDisk`, which bypasses the page cache, and compared with the checksum of what was sent, before it gets its name. A mismatch is retried, on another node if there is one.
The leader reveals a result's checksum before its own last sync, so that its read and the follower's overlap.

**Rejected.** Reading each interval of 16 MiB after its own sync would hide the time, but a file can grow for hours, and damage after that read would be missed. A read from the page cache shows nothing of the disk.

**Not changed.** Entries of the Raft log are not read back. Their checksums are verified at each start.

**Tests.** `GrowingFileTest.replacesACopyThatTheFollowersDiskHasDamaged`, `LocalFilesTest.discardsAFileThatTheDiskHasDamaged`, `UploadCorruptionTest.confirmsNoUploadThatTheOnlyWorkersDiskHasDamaged`, and two in `UploadStoreTest`. All failed before.
They damage the file through the file system; no test has a disk that differs from its cache, or covers the backup's file.

**Cost.** One sequential read of each copy from its disk, before the confirmation: 0.72 s for 515 MB on the test machine, by one run of `dd`. That was below the noise of whole commands there: three coordinators and two workers on
three cores of a machine with a load of about 130, three alternating runs, seconds as a median with its range. No job with a result of gigabytes was timed; a restore stores its upload by the same code.

| Command | 0.5.0 | Before | After |
|---|---|---|---|
| `upload` of 515 MB | 7.2 (5.3-13.2) | 6.7 (6.1-11.0) | 7.5 (5.3-12.1) |
| `backup create` with it | 12.2 (11.0-17.9) | 13.8 (12.6-16.1) | 12.1 (11.4-14.2) |
| `backup restore` of that | 8.5 (8.1-12.9) | 7.4 (6.5-9.0) | 6.7 (6.6-7.2) |
| `job submit --wait` on two rows, nine runs | 0.78 (0.58-1.61) | 0.95 (0.58-1.68) | 0.66 (0.45-1.34) |
