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
