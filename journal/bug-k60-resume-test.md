# K60: the resume test waits for two checkpoints instead of eight

**Found by** a review of checks that were changed after they failed (2d6ce616, 846c1331). Judged by a developer who did not write the change.

**Verdict: the change is sound, but the test was too weak before and after it.** The count only chooses when the driver is replaced, and with eight the job could end first. Yet
`resumesFromTheCheckpointAndFencesTheOldDriver` asserted only that some checkpoint was restored. With a `Checkpoint.restoreState` that dropped all finished pivots, it passed.

**Fix.** It now requires that the new driver loads the most advanced checkpoint that a worker has, and saves none that is behind it. That mutant fails the cases with a finished pivot.

**Wrong attempts.** Comparing only the counts of finished pivots failed on a right build: a finished level replaces its pivots. The test compares the level first.
Comparing with the last save of the old driver would depend on timing: saves are asynchronous, and a late one replaces a newer one, which costs only time.
