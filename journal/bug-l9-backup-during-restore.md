# L9: a backup during an unfinished restore had a fraction of the state

**Found by** an independent tester of confirmed state.

**Symptom.** A restore of 800 jobs was interrupted. A scheduled `backup create` then exited with 0, and replaced the file with one that had 16 jobs and no
user. The restore could not be repeated, because the file had another id.

**Cause.** The state records whether its restore has finished, but a backup did not look.

**Fix.** `ClusterState.openBackup` refuses with 409 until the restore has finished, under the same lock that copies the state. Before the restore has
begun, the state is empty and looks like a new cluster. The command line covers that interval: see [L7](bug-l7-failed-backup-empties-link.md).

**Test.** `BackupTest.refusesABackupUntilARestoreHasFinished`.

**Cost.** A cluster whose restore was abandoned cannot be backed up until that restore is repeated.
