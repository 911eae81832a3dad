# W89: after `prune`, a failed night became the baseline of a new `row_count_change`

**Found by** an independent tester of the operator's tools.

**How it showed.** Nights of 1,000, 910, 830 and 800 rows were checked with `min_rows: 950`, and pruned. The first check with `max_decrease: 10%` then passed against 830 rows. Without the prune it failed against 1,000.

**Cause.** While no version has passed the rule, those whose latest check failed are left out. That was read from stored jobs only. The fix of [W68](bug-w68-deleted-failed-check.md) had noticed this, and left it.

**Fix.** The deletion of a check records when it finished and whether it failed, for its user and snapshot. The latest of the stored and the recorded outcomes decides, so no order of deletions changes the baseline.

**Failed attempt.** Leaving out every version with a recorded failure needed no new state, and passed the tests. But a good night that had first failed a mistaken contract would then have lost its place to an unchecked, truncated one.

**Test.** `RowCountChangeTest.leavesOutFailedVersionsAfterTheirChecksAreDeleted` failed before the fix.

**Cost.** Up to 20,000 more records in the replicated state and in backups.
