# W39: a load that failed its check, or was replaced, became the baseline

**Found by** an independent tester of the fixes to rules.

**How it showed.** Nights of 1,000, 2,000 (written twice, so the key failed) and 1,000 rows: the third and every later night failed with "1,000 rows after 2,000".
So did the nights after a first load of 1,500 rows that had been deleted and corrected to 1,000.

**Cause.** Both came from the fix of [W26](bug-w26-row-count-baseline.md). It recorded a pass at the submit, from the two row counts alone, and it kept a deleted snapshot in the series beside its replacement.

**Fix.** A pass is recorded when the check completes with no failed rule, so a check that fails, times out or is cancelled approves nothing. The submit records only the baseline that it uses, and an acceptance.
One function derives a pass from a job, also for the checks of 0.3.0. Of the snapshots with one versioned name, only the latest is in the series. No stored field changed.

**Design.**
- A series to which the rule is new has no passes. There, versions whose stored check failed are left out, or adding the rule after a doubled load would have the same effect.
- If all earlier versions failed, they are still compared with. Skipping the rule would pass a loss after a first night with one duplicate; the false alert after a doubled first night is the lesser fault.
- Rejected: counting a failed load if its row count is within the limits in both directions. It needs recorded failures, and a snapshot would again be the baseline without having passed.
- Rejected: recording a pass only when its job is deleted. One `prune` of old checks would evict the passes in use.

**Tests.** `RowCountChangeTest`: `ignoresALoadThatFailedAnotherRule`, `ignoresALoadWhoseCheckDidNotFinish`, `ignoresALoadThatFailedBeforeTheRuleWasAdded`, `ignoresAReplacedLoad`.

**Cost.** While another rule fails night after night, the baseline stays at the last load that passed, so growth in that time is not followed. `severity: warn` on that rule, or an acceptance, moves it.

**No fix is possible for that cost.** The series knows only row counts and verdicts. Growth while another rule fails, followed by a loss, has the same ones as bad rows that were added and then removed, at once or over many nights.
`ignoresALoadThatFailedAnotherRule` and the documentation require the latter to pass. If the other rule still fails on the night of the loss, so does the check, but the baseline is fixed before that is known.
`RowCountChangeTest.reportsALossAfterGrowthWhileAnotherRuleFails` is expected to fail.
