# X56: `prune` stopped at a job that was deleted meanwhile

**Found by** an independent tester of the operator's tools.

**Symptom.** It ended with status 2, and left the other jobs and all snapshots.

**Cause.** `not_found` was treated as a failure, for snapshots too.

**Fix.** Such a job or snapshot is skipped, and not printed.

**Test.** `OperatorCommandsTest.continuesToPruneAfterAJobAndASnapshotThatAreDeletedMeanwhile`.

**Cost.** None.
