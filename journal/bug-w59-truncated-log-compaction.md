# W59: a truncated Delta log compaction file overrode intact commits

**Found by** an independent tester of the connectors; a variant of [W43](bug-w43-truncated-delta-operations.md), also in 0.3.0.

**How it showed.** With `N.M.compacted.json` cut at a line end, `profile` read 4 of 8 rows, and reported a false key.

**Cause.** Delta Kernel prefers that file to the commits that it covers. It has no `commitInfo`, so nothing counts its actions.

**Fix.** The listing that Kernel gets omits such files. They only repeat commits, which Kernel requires anyway.

**The first fix caused another wrong answer.** Kernel had refused a log whose compaction file names a commit that is lost. With the file hidden, the next tester read an old version. Its name now counts like `_last_checkpoint`,
at the cost of one more listing of the log (`refusesALogThatEndsBeforeItsLastCompactionFile`).

**Test.** `DeltaTableTest.ignoresATruncatedLogCompactionFile` lost a row before the fix. The tester's script passes.

**Cost.** Every commit since the last checkpoint is read. This was not timed.
