# H9: next-night row matching sent all equal rows to one worker

**Found by** an independent tester of the state that jobs carry between nights. After a compaction of 18 million rows, 90% of them equal on the selected columns, one worker's pool filled 17 times before the job searched all rows. On slow
workers the job ended `partial` with no level.

**Cause.** Rows are matched by a shuffle on all their codes, whose plan assumed equal buckets. Smaller waves cannot split one value. After two minutes of such retries, the general limit ended the job before the matching gave up.

**Fix.** The sample names the frequent rows that would fill an eighth of a wave. They take a second shuffle, by row id. Equal rows are interchangeable, so each reducer matches what it has and returns its surplus whole, and the driver
matches those. Memory that stays exhausted now ends the matching and not the job, which then searches all rows. That still covers a row that is frequent only in removed files, which the sample lacks.

**Failed attempt.** Returning each partition's surplus, about 1% of the rows, was too much for the driver on the tester's table. A reducer now first matches across its partitions.

**Test.** `HeavyRowsTest.matchesTheEqualRowsOfCompactedFilesWithoutARetry` requires exact counts of new and deleted rows. Before the fix, its job gave up the comparison.

**Cost.** A second scan of the changed files, only if a row is that frequent.

**Checked.** 300 new seeds from 91000 of `RewrittenFilesTest.countsExactlyTheChangedRows`, and those of [H3](bug-h3-null-block-shuffles.md), whose second night is a compaction, equal the reference with small and with default thresholds.
The tester's script passes: its 18 million rows are matched without a retry.
