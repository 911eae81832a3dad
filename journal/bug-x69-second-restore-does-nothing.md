# X69: a second restore into an emptied cluster restored nothing

Fixed in release 0.5.0; see [restore](restore.md). The rest describes release 0.4.0.

**Found by** an independent tester of the operator's tools.

**Symptom.** After a restore and a `prune` of everything, `backup restore` of the same file printed "This backup was restored before", and exited with 0.

**Cause.** `ClusterState.checkRestore` compared the backup's id before it tested for an empty state.

**Fix.** A finished restore begins again if the state is empty. The log entries of release 0.3.0 replay as before. A restore into an emptied cluster also omits the audit entries that the cluster has,
and does not take the size from an earlier restore for a confirmed one.

**Rejected.** Forgetting the restore at the first deletion: members that replay an older log and members that load its snapshot would disagree. So a cluster that still has a user, snapshot or job
answers "restored before; nothing changes", as the repetition after a lost response needs.

**Test.** `BackupTest.restoresABackupAgainIntoAnEmptiedCluster`.

**Cost.** None known.

**Test of the remainder.** `BackupTest.restoresABackupAgainIntoAPartlyEmptiedCluster` is expected to fail.
