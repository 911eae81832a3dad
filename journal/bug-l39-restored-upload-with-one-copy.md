# L39: the coordinators released a restored upload that had one copy

**Found by** an independent tester of the operator's tools, from the source. The test below reproduces it.

**Symptom.** After a restore without a declared size, the first worker that registered got the only copy, and the coordinators deleted theirs. The loss of that disk before a second worker started would have lost the upload from the cluster.

**Cause.** The release used the copy count of a new upload, which is 1 while one worker is known. A backup has no registrations, so every restored cluster passes through that state.

**Fix.** The release needs two copies, unless the size is confirmed as 1. A size from the backup does not count, since workers may have been added after it.

**Rejected.** The upload's copy count in the backup: it is 0 in the backup of a restored cluster.

**Test.** `UploadBackupTest.keepsARestoredUploadOnTheCoordinatorsWhileOnlyTheFirstWorkerHasRegistered`.

**Cost.** With one worker, the coordinators keep the files until `cluster set-size 1`, which is the last step of a restore.
