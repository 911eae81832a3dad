# W62: a night that was loaded again with one more row lost its pass

**Found by** an independent tester of the fix for [W54](bug-w54-recreated-snapshot-loses-pass.md).

**How it showed.** Nights of 100 and 200 rows passed. The second was created again with 201 rows, and not checked. A night of 100 rows then passed against the first. So it did if the second load had 5 rows, and failed its check.

**Cause.** The pass of a replaced snapshot counted only for an equal row count.

**Fix.** It counts if the replacement is within the rule's limits of it, or has a stored check that failed.

**Rejected.** Keeping the pass until the replacement has passed: a first load that was too large, and was corrected without a check, would fail every later night ([W39](bug-w39-rejected-load-is-baseline.md)). In a first version of the fix,
a failed replacement displaced no snapshot at all, so a deleted load that had never passed could become the baseline.

The next tester found that only the latest check counted, and only if it failed. Any stored check does now, also a warning of this rule (`keepsThePassOfALoadWhoseReplacementOnceBrokeTheRule`).

**Test.** `RowCountChangeTest.keepsThePassOfALoadThatIsCreatedAgain` failed in both cases before the fix. The tester's script passes.

## A replacement without a check

**How it showed.** Nights of 100 and 200 rows passed `max_decrease: 10%`. The second was loaded again with 5, 80 or 150 rows, and not checked. A third night of 100 rows passed against the first. After a check of the second load, it failed.

**Cause.** Every unchecked replacement beyond the limits of the old load counted as a correction. It removed the pass, and had none of its own.

**Fix.** The replacement is compared with the baseline that its own check would have had. Beyond those limits it is no correction, and the old pass stays. Within them it inherits the pass.

**Wrong guess.** Keeping the old pass in the first case seemed enough. The run with 150 rows showed that both loads of a night can be far above the next night, which still passed.

**Rejected.** Keeping the old pass after 150 rows too: a growing table whose doubled load was corrected would fail every later night.

**Not a fault.** After a second load of 100 rows, a third night of 100 passes. That is the history of a doubled load and its correction, which must raise no alert (`ignoresAReplacedLoad`), and a check of the second load gives the same verdict.

**Test.** `RowCountChangeTest.comparesAnUncheckedReplacementWithTheVersionBeforeIt` failed in five of six cases before the fix, three of them by the verdict.

**Cost.** A submit selects one more baseline for each passed load that was replaced beyond its limits. An unchecked correction can be the baseline, although another rule might have failed it.
