# W106: the upgrade ended the alert for a lasting loss of rows

**Found by** an independent tester of the operator's tools. It was a regression of the last fix in [W68](bug-w68-deleted-failed-check.md).

**Symptom.** Under 0.3.0, a table fell from 1,000 to 500 rows, and passed `max_decrease: 60%` every night. A second contract failed three nights, at 10%, 20% and 10%. After the upgrade, 10% passed.

**Cause.** Limits that had only failed started from the latest pass before their last failure, which was the night that failed 20%. Release 0.3.0 recorded no start, and each single guess had missed some history.

**Fix.** The selection tries each possible start, and takes the largest baseline that the snapshot fails. The further starts are the latest pass up to the baseline in the last failure's report and, for a loss,
the latest pass before the first failure. A snapshot that fails none keeps its baseline.

**Same mistake elsewhere.** The tester's comparison of 200 random series on real processes then showed four that both releases failed, but that passed across the upgrade. Each started at a version that had itself
broken the limits. The baseline of that failure is now tried too. None of the 200 passes wrongly since (one run); three raise an alert that neither release raises alone, as before this step.

**Rejected.** Always trying the last failure's baseline would compare with a doubled load that never passed. Trying the start before the first failure for growth too would record a small baseline, and pass a later loss.

**Tests.** In `CheckDeletionTest`, five tests whose names start with `keepsALoss` or `keepsTheFirstLoss` failed before. The tester's script passes (one run).

**Cost.** At most one more report is read for a submit. Of 20,000 simulated series, 108 changed. In their first changed check, 44 passes became alerts, two became refusals of a user who may not read the new baseline,
and no alert became a pass. In one, a later check with new limits passed, since it started from an earlier pass.

**Remainder.** Limits that 0.3.0 only reported as `SKIPPED` count as new, so they start from a loss that more lenient limits have passed. The deletion of such a check records no limits, so counting it
would make a verdict depend on `prune`; no fix was tried. `CheckDeletionTest.keepsALossAfterAnOlderCheckThatSkippedTheRule` is expected to fail.

## Regression: a repaired load failed every night

**Found by** an independent tester of the fix.

**Symptom.** Under 0.3.0, loads of 1,000, 500 and 1,000 rows were checked with two-sided limits, and then with lenient ones. After the upgrade, every load of 1,000 rows failed against the 500, and a new loss to 500 passed.

**Cause.** The start at the last failure's baseline was tried even if that version had itself broken the limits, so its repair counted as an increase.

**Fix.** An increase from such a version is ignored if the snapshot passes both the selected baseline and the version against which that one failed, which must not have broken the limits.

**Failed attempts.** Dropping every smaller baseline that had broken the limits selected a still smaller one, and turned 6 later loss alerts of 20,000 simulated series into passes.
Requiring only a pass of the selected baseline ended the alert after a partial repair (920, 250 and 500 rows).

**Tests.** `CheckDeletionTest.passesARepairedLoadThatAnOlderFailureComparedWithTheLoss` failed before. `keepsALossAfterTwoIncreasesThatBrokeTheOlderRule` and `keepsTheAlertAfterAPartialRepairOfAnOlderLoss` cover the failed attempts.

**Cost.** At most one more report is read for a submit. Of 100,000 simulated series from the two testers' generators, 89 changed: 191 increase alerts became passes, 43 passes became loss alerts, and no loss alert became a pass.
In four of the 89, a new pass is an increase that the new release alone reports. On real processes, 240 such series had the same 1,129 verdicts before and after, and both testers' scripts pass (one run each).

The next tester had two losses in a row (1,000, 700, 400, 1,000): the 400 became the baseline, and a new loss to 400 passed. The search for the last good version now follows the whole chain of failures.
`failsANewLossAfterTheRepairOfTwoOlderLosses` failed before.

**Remainder.** The false alert stays if the bad load was too large, since its repair looks like a loss. That load then stays the baseline, so growth to its size passes. Accepting the repaired snapshot ends it. `passesARepairedLoadAfterAnOlderLoadThatWasTooLarge` is an expected failure.
