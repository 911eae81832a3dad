# X59: an upgrade locked a cluster whose restore had been interrupted

**Found by** an independent tester of the fixes to restores.

**Symptom.** A cluster of release 0.3.0 stayed in use after an interrupted restore. After the upgrade it refused every job, snapshot, deletion and backup, and a repeated restore failed with "Snapshot 'orders' already exists".

**Cause.** The refusals of L9, X54 and W63 assume that the state holds only a part of the backup. Release 0.3.0 did not ensure that.

**Fix.** `BeginRestore` marks a restore as exclusive, and only such a restore blocks the cluster. The entries and state snapshots of 0.3.0 lack the mark, and a repetition does not add it.
So that L9 does not return, a backup's manifest names the unfinished restore, and `backup create` does not replace the file with that id.

**Rejected.** A repetition that skips existing names needs a file that may be gone, and revives revoked users. The log shows whether the cluster was used, but a state snapshot does not, so replicas would disagree.

**Tests.** `ClusterStateTest.blocksNothingForARestoreThatAnEarlierReleaseBegan` and `BackupFileTest.keepsTheBackupWhoseRestoreIsUnfinished` failed before. The tester's script passes (one run).

**Cost.** If 0.3.0 began the restore, `row_count_change` needs a refusal of its own ([W63](bug-w63-check-during-restore.md)). The repetition still fails once a name of the backup is taken.

**Test of the remainder.** `UnfinishedRestoreTest.refusesASeriesOfWhichNothingIsRestored` is expected to fail.
