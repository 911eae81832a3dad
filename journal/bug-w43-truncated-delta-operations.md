# W43: truncated Delta commits of further operations were accepted

Found by an independent tester of the fixes to the connectors; the rest of W25. A commit of delta-rs lost its last line, and `profile` read 80 rows instead of 70 after MERGE, 40 of 60
after OPTIMIZE, and 58 of 60 after an overwrite with a predicate. **The overwrite is still open.**

## Cause

`CommitCensus` knew only the metrics of WRITE, DELETE and UPDATE, and none of Spark's.

## Fix

It also compares the file counts that delta-rs records for MERGE, OPTIMIZE and RESTORE. In intact commits of delta-rs 1.5.0, with and without a change feed, none exceeded the actions.

The tester proposed Spark's `numFiles`. It includes empty files, which get no action: among the test tables of delta-rs, it exceeded the actions in 79 of 190 commits
of WRITE. `numOutputRows` exceeded the sum of `numRecords` in none of the 171 that have statistics. So that is compared, for appends only, whose meaning has no variants.

## What remains

For an overwrite with a predicate, delta-rs 1.5.0 writes the new files, the removals, and then the rewritten files, which `num_added_files` omits. Without those last lines,
the commit has the file counts of an overwrite that replaces whole files. Spark's other operations are checked only by their `.crc` file, since too few real commits were at hand to
show that their metrics never exceed their actions. No count shows the loss of a final `metaData` action.

## Tests

`DeltaTableTest.refusesACommitWithFewerActionsThanItRecords` and `refusesASparkAppendWithFewerRowsThanItRecords`. `refusesAnOverwriteWithAPredicateThatLacksItsRewrittenFile` is an expected failure.
`LakeTableTest.refusesADeltaCommitThatIsCutAtALineEnd` now meets the row count first, and then removes the metrics to reach the check of the `.crc` file.

## Cost

The statistics of Spark's appends are parsed once more. This was not timed.

**Since 0.5.0.** A valid commit as a whole one is now a convention of the manual, and the expected failure is a test of it. See [foreign-formats](foreign-formats.md).
