# W29: title lines of the first CSV file silently drop a short shard

**Found by** an independent tester of the connectors.

**How it showed.** The first file had three title lines. A file of corrections had only a header and two rows, which repeated ids. The key passed "on 1,000 rows".

**Cause.** Every shard skips the first file's number of lines. A longer file then fails on its header, but a file with nothing left counted as one without content.

**Fix.** A shard whose skipped lines have text, and which has no header below them, is refused. The test is where every reader opens a file, so it also covers an explicit
`--skip-lines` and the first file. Blank files, and files with a title and a header alone, are still shards without rows.

**Rejected.** Detecting each shard's title on its own. The dialect is stored once for a snapshot, and a guess from two rows is unreliable.

**Compatibility.** A snapshot must keep the rows that its manifest counts. The stored dialect has a new flag, `refusesAmbiguousRows`, which is false for earlier snapshots.
It also gates [K6](bug-k6-trailing-null-rows.md), [K8](bug-k8-row-of-totals.md) and [K9](bug-k9-mixed-character-sets.md).

**Test.** `AmbiguousRowsTest.refusesAShardThatEndsWithinTheFirstShardsTitleLines`.
