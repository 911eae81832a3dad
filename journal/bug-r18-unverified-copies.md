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
