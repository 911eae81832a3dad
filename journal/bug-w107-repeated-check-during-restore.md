# W107: a repeated check during an unfinished restore approved a loss of rows

**Found by** an independent tester of the operator's tools.

**Symptom.** Under 0.3.0, a night of 500 rows failed against one of 1,000. The earlier snapshots were deleted, and a restore was interrupted before the failed check. After the upgrade, a second check of that night was `SKIPPED`.
That counted as a pass, so later nights passed against it, also after the restore had finished.

**Cause.** The refusal of [W63](bug-w63-check-during-restore.md) examined only earlier snapshots. The report of a snapshot's own check can be the only record of its baseline.

**Fix.** The refusal covers the checked snapshot too.

**Test.** `UnfinishedRestoreTest.refusesASnapshotWhoseOwnCheckMayNotBeRestored` failed in both cases before; with a still earlier snapshot, the loss passed against that. The tester's script passes (one run).
Two tests of W63 now create their last snapshot after the upgrade, so that this refusal does not hide what they test.

**Cost.** While that restore is unfinished, the first check of a snapshot from before the upgrade needs `--previous-snapshot` or `--previous-rows`.
