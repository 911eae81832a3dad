# W68: deleting a failed check let a lasting loss of rows pass

**Found by** two independent testers of the fix for W62, one with `job delete` and one with `prune`.

**How it showed.** Nights of 500 and 1,000 rows passed. The second was loaded again with 400 rows, and failed its check. Later nights of about 500 rows failed, until `prune` deleted that check. Then they passed.

**Cause.** Passes outlived their jobs, but failures were read from stored jobs only. Without its failure, the second load counted as a correction, and displaced the pass of 1,000 rows.

**Fix.** The deletion of a failed check records its snapshot and user in `SeriesHistory`. A flag of the command keeps the logs of 0.3.0 replaying to the same state.

**Rejected.** Recording the failure when the check ends would miss the checks that 0.3.0 stored.

**Same mistake elsewhere.** While no snapshot of a series has passed, the start is chosen by each snapshot's latest stored check. That became [W89](bug-w89-prune-admits-failed-versions.md).

**Test.** `RowCountChangeTest.keepsThePassOfALoadAfterTheCheckOfItsReplacementIsDeleted` failed in all three cases without the fix. Its first version failed for a wrong reason: its limits also refused the growth of the second night.

**Second find.** A tester of this fix pruned right after the upgrade, which lost the passes and acceptances of 0.3.0 in the same way. The deletion now records those too
(`StoredChecksTest.keepsAPassOfTheThirdReleaseThatIsDeletedBeforeTheNextCheck`).

**Third find.** The next tester deleted a failed check of 0.3.0 before the first new one. Only its report had the row count of a pruned baseline, so the loss passed.
Our first fix recorded the baseline of the series' latest failure at any deletion, as a pass of the deleted job's user and limits. A fourth tester showed that this, like a first check by another user, hid it from all other users and limits.

Now each failed report gives its own baseline, as a pass of its own user and limits, and its deletion records exactly that. `keepsALossThatTheThirdReleaseReportedAgainstADeletedSnapshot` failed before each fix.
A check reads those reports until the series has passed their limits again.

**Fifth find.** That let a much older failure's baseline hide the latest one's, if the latter still existed. Only the latest failure of each user and limits counts now
(`ignoresTheBaselineOfAnEarlierFailureOfTheThirdRelease`).

**Still open.**

- `prune` deletes the latest failure first, and then records the older baseline (`ignoresTheBaselineOfAnEarlierFailureAfterBothAreDeleted`, an expected failure). The third fix introduced this.
  Approving an existing baseline too would correct it, but would also approve a truncated load that 0.3.0 compared with.
- By the same tester, without tests: a prune can turn a pass into a failure if 0.3.0 had accepted a failed night and then passed other limits; it can leave one of two users without access to the baseline;
  and a lost report of limits that are no longer used blocks the series until its job is deleted.

**Cost.** Up to 20,000 pairs of ids in the replicated state and in backups.
