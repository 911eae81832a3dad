# L20: a copy of an upload counted although its sync had failed

**Found by** an independent tester of the operator's tools.

**Symptom.** After a failed fsync, the next round verified the copy from the page cache. `remove-worker` then accepted the only durable holder, and an emulated power loss destroyed the upload.

**Cause.** The worker wrote the file under its final name.

**Fix.** The file is renamed only after its sync. From the rename until the sync of its directory has succeeded, the worker refuses to read it, so it does not count and is written again.

**Rejected.** A sync at each verification: on Linux a second fsync can succeed although the pages were dropped, and a disk that has become read-only would be no source.

**Limit.** A failed sync of the directory is remembered only until the worker restarts. The content is synced in that case. A file that an operator puts back is assumed to be synced.

**Tests.** `UploadStoreTest`, with a sync that fails for the content, and one that fails for the directory.

**Cost.** Up to two more directory syncs and a rename for each copy.

**Expected failure.** `UploadStoreTest.servesNoCopyAfterAFailedSyncOfItsDirectoryAndARestart`.

**Since 0.5.0.** A `RenameMarker` file replaced the set in memory, and the expected failure passes. It is created before the rename, because a failing disk may refuse to record the failure afterwards. It has to outlast only the process: after a power loss, whatever is there is durable. Its deletion costs a second directory sync, without which a power loss could make every acknowledged copy unreadable. Deleting the file after a failed sync was rejected, since a crash or a read-only disk can prevent that.
