# X54: a new snapshot blocked an unfinished restore

Fixed in release 0.5.0; see [restore](restore.md). The rest describes release 0.4.0.

**Found by** an independent tester of the operator's tools.

**Symptom.** A snapshot with a name from the backup made each repetition fail, and could not be deleted before the restore had finished.

**Cause.** Only deletions and backups were refused during a restore.

**Fix.** The leader also refuses to store a new snapshot or upload.

**Limit.** The check precedes the command, so a creation that overlaps with the very first command of a restore is not refused.

**Test.** `BackupTest.refusesANewSnapshotUntilARestoreHasFinished`.

**Cost.** The refusal comes after the scan.

**Test of the remainder.** `ClusterStateTest.restoresASnapshotWhoseNameAConcurrentCreationUses` is expected to fail.
