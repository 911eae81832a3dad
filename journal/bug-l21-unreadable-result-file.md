# L21: a read error counted as the loss of a result file

**Found by** a developer, in a search for the mistakes of L19 and L20.

**Symptom.** While the last intact copy was unreadable, a read failed with `state_lost`, on which a backup omits the job. From the code: a copy whose directory sync had failed was acknowledged at the next request.

**Cause.** `LocalFiles.isIntact` returned false after any `IOException`, and did not know of failed syncs.

**Fix.** A read error is `UNAVAILABLE` unless another coordinator can replace the copy. A copy with an unsynced rename is downloaded again before it is acknowledged; that is remembered until the coordinator restarts.

**Tests.** `ReplicatedFilesTest.reportsNoLossWhileTheLastCopyIsUnreadable` failed before. `LocalFilesTest` covers the record of a failed sync.

**Cost.** If the last copy stays unreadable, backups fail and an emptied coordinator does not rejoin until the job is deleted. The error names the file.

**Expected failure.** `LocalFilesTest.countsNoFileAsDurableAfterAFailedDirectorySyncAndARestart`. A coordinator syncs the directory again when it starts, but that sync can succeed after the pages were dropped.

**Since 0.5.0.** Result files use the `RenameMarker` of [L20](bug-l20-unsynced-upload-copy.md), and the expected failure passes.
