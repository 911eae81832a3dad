# H27: under `--nulls distinct`, frequent rows with a NULL went to one reducer

**Found by** an independent tester of the core, as a case that the fix of [H9](bug-h9-equal-rows-on-one-reducer.md) had missed. After a compaction of 18 million rows, 90% of them equal and with a NULL, the job retried 16 times and gave up its baseline.

**Cause.** The sample's estimate of a shuffle left out rows with a NULL in the key, as the job's option says. The stream of the row matching sends them in any mode.

**The same mistake elsewhere.** `GroupShuffler` also sends them. An approximate search whose LHS was NULL on more rows than a reducer holds retried until its timeout: 179 times in 60 s in the test.

**Fix.** Both use `RowSample.estimateBucketRowCountsWithNulls`, and so spread those rows. The other callers' streams follow the option.

The tester also saw `OutOfMemoryError` when the frequent rows were only in removed files, since `RecordMatcher` allocated outside the pool. It now reserves its table and its result, and the reducer reserves its reply.
That case still retries 16 times and then searches all rows, because the sample has no removed rows; it logs no `OutOfMemoryError`.

**Tests.** `HeavyRowsTest.matchesEqualRowsWithANullIfNullsAreDistinct` and `countsAnApproximateDependencyWithAFrequentNullWithoutARetry` fail without the fix. `RecordMatcherTest` compares the reserved bytes with the allocated ones.
The tester's script matches its 18 million rows without a retry.

**Cost.** A second scan if such rows are frequent. A wave of mostly unmatched rows can now exhaust the pool, and is then repeated in smaller waves.
