# W62: a night that was loaded again with one more row lost its pass

**Found by** an independent tester of the fix for [W54](bug-w54-recreated-snapshot-loses-pass.md).

**How it showed.** Nights of 100 and 200 rows passed. The second was created again with 201 rows, and not checked. A night of 100 rows then passed against the first. So it did if the second load had 5 rows, and failed its check.

**Cause.** The pass of a replaced snapshot counted only for an equal row count.

**Fix.** It counts if the replacement is within the rule's limits of it, or has a stored check that failed.

**Rejected.** Keeping the pass until the replacement has passed: a first load that was too large, and was corrected without a check, would fail every later night ([W39](bug-w39-rejected-load-is-baseline.md)). In a first version of the fix,
a failed replacement displaced no snapshot at all, so a deleted load that had never passed could become the baseline.

The next tester found that only the latest check counted, and only if it failed. Any stored check does now, also a warning of this rule (`keepsThePassOfALoadWhoseReplacementOnceBrokeTheRule`).

**What remains.** A replacement beyond the limits, without a stored check, counts as a correction.

**Test.** `RowCountChangeTest.keepsThePassOfALoadThatIsCreatedAgain` failed in both cases before the fix. The tester's script passes.
