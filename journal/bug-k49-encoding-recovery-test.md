# K49: `EncodingRecoveryTest.resumesIfAWorkerRestartsInAnyStep` failed now and then

**Found by** a full test run. The restarted worker parsed its file again although it had stored every column. The codes were exact.

**Cause.** The test was wrong. It assumed that a worker with all columns never parses again. One column of its table has templates that turn out too wide,
and gets a dictionary in a second batch, which runs beside the first. The restart at the first batch's `CloseDictionaries` can come after the small
shard of w1 has stored that column, and before the large shard of w0 has. That dictionary is then not saved, so the column is encoded afresh on all shards, as
docs/encoding.md says of a column in flight. The other workers still have their staged shards, and w1 must parse.

150 repetitions of the last three steps, with each worker's columns printed, failed 3 times. Each time, column 5 alone was missing on w0 and got a new version.
The first guess, a saved dictionary that the restart loses, was wrong: closing a worker waits for those writes.

**Fix.** The test now compares versions. The restarted worker must parse exactly if the new encoding has a version that it lacks, and no other worker may parse.
A version that it had may be replaced only if it is a dictionary column that another shard lacked; the old test did not check that.
`parsesAgainForADictionaryThatWasInFlight` forces the interleaving. The product is unchanged.

**A second cause** showed once in the first 90 runs of the new test: `STATE_LOST` for a cache file that had vanished. The test's workers share one JVM, so a handler of the stopped worker can run on.
By the code, it published its file, the restarted worker recovered that file, and the old handler then found its cache closed and deleted it. A killed process cannot do that. Each
worker of the test now reaches its cache through a symbolic link of its own, which is removed when it stops.

**Checked.** The test passed 200 of 200 runs in one JVM, at a load average of about 100 on 32 cores.
