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

Now each failed report gives its own baseline, as a pass of its own user and limits. `keepsALossThatTheThirdReleaseReportedAgainstADeletedSnapshot` failed before each fix.

**Fifth find.** That let a much older failure's baseline hide the latest one's, if the latter still existed. Only the latest failure of each user and limits counts now
(`ignoresTheBaselineOfAnEarlierFailureOfTheThirdRelease`).

**Sixth find, and the common cause.** `prune` deletes the latest failure first, so the older one's baseline was recorded after all. The same tester showed that a prune changed a verdict after an acceptance,
and left one of two users without access. Each deletion decided what to record from the jobs that were still stored.

A deletion now records the failure itself (`OlderFailure`), which depends on no other job, and the selection treats stored and recorded failures alike.
`CheckDeletionTest` runs 2,000 random series across the upgrade, with three users and three limits, once with random deletions and once without. Verdicts, baselines or readers differed in 39 series before the fix, and in none of 20,000 after it.

The same suite has a test for each of these, which failed before:

| Fault | Fix |
|---|---|
| Limits that had only failed under 0.3.0 counted as new, and started from a loss that more lenient limits had passed | They start from the latest pass before their first failure, or a later acceptance. So the tester's series fails with and without the prune |
| A deleted baseline had an id for each report, with one reader | It has one id, and its readers are merged |
| A lost report of unused limits blocked the series, with an error that named no job | A report is not read once this check's limits start at or after its failure. Otherwise the error names the job |
| A queued check with `previous_rows` that another user's equal job completed lost its pass when it was deleted | The deletion records it |

Of two checks of a snapshot that finished in one millisecond, the one deleted last counted as the latest. Now a failure does.

**Rejected.** Approving a failure's baseline that still exists would approve a truncated load that 0.3.0 compared with (`ignoresATruncatedSnapshotThatAnOlderFailureComparedWith`).

**Failed attempt.** Without a pass before the first failure, a first version left out a snapshot that had passed and then failed another check. Comparing the random series with the previous build showed it (`countsAPassOfOtherLimitsAfterTheFirstOlderFailure`).

**Another regression.** Starting before the first failure let a loss pass after growth that had failed those limits and passed others, as a tester of this fix showed. The start is now before the last failure,
at a version that did not fail them (`keepsTheLatestLossAfterGrowthThatOnlyOtherLimitsHavePassed`, which failed before).

**A repeated check.** A tester of the operator's tools checked an early failed night again under 0.3.0. That made it the latest failure, and hid a later loss. Failures are now ordered by version first
(`CheckDeletionTest.keepsTheLatestLossAfterARepeatedCheckOfAnEarlierVersion`, which failed before).

**Cost.** Up to 20,000 pairs of ids and 20,000 failures of 0.3.0 in the replicated state and in backups. The deletion of such a failure reads its report.
