# W90: a check right after the restore of a 0.2.0 backup ignored failed checks

**Found by** an independent tester of the operator's tools, with a backup of 1,503 checks.

**How it showed.** `row_count_change` passed against a night that had failed. If the first check waited for 30 s, it failed against the last good night.

**Cause.** Release 0.2.0 stored no verdicts with its jobs. The leader adds them in the background, and a submission did not wait for that. Its wrong baseline was then recorded for good.

**Fix.** Such a submission first stores the missing verdicts of its own series.

**Same mistake elsewhere.** A deletion in that window lost the check's failure. It now stores the verdict first, unless no coordinator has the report.

**Test.** Both cases of `StoredChecksTest.leavesOutAFailureOfTheSecondReleaseWhoseVerdictIsNotStoredYet` fail without the fix.

**Regression.** The next tester showed that a lost report blocked the series even if it was another user's, whose verdict never counts, and that the message named no job. Both are corrected.

**Cost.** One commit for each such check, once. If its report is lost, checks of the series are refused until it is deleted, or they name their baseline.
