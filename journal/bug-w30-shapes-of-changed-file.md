# W30: a profile judges other keys real if its file is absent or overwritten

**Found by** an independent tester of the clients and connectors.

**Symptom.** A check encodes a table. Its file is then absent or overwritten while a profile runs. The job is `complete` with exact items, but its export enforces a random
timestamp instead of `email`, and later jobs reuse it.

**Cause.** Each job read the first 256 rows of the largest shard for the shapes of the columns. It did not verify the checksum, took an unreadable file for unknown shapes, and
tried no replica. If that shard's worker was lost, it read another shard.

**Fix.** The shapes are part of the snapshot. They are read once, after the scan, by a reader that goes on to the end of the file and verifies the checksum; an S3 object is pinned
by its ETag instead. A job needs no file for them. A snapshot of an earlier release has none, so its profile makes the same verified read from any copy, and is held while there is none.

| Rejected | Because |
|---|---|
| Verify in every job, and wait for the file | A job on segment copies could never end after the loss of that worker |
| Describe each shard during its scan | The largest is known only afterwards, and an adopted shard is not scanned |
| Read the rows, and then compute the checksum separately | A file that is restored between the two passes, and a held job retries until that happens |

**A second dependence on faults.** The sample was the same wherever a chunk ended, but its pairs of adjacent rows were chosen by the index of the chunk and the row in it. On segment
copies, one rate of a table with two rows for each id was 9.36e-6 instead of 9.91e-6, enough to change a judgment near its threshold. The pairs now follow the rows' positions in the shard, and
may span two chunks. The test for this passed four times without the fix: with a sample of 16 rows, with ids that spanned shards, and because AssertJ's recursive
comparison takes floats within 1e-6 for equal.

**Tests.** `ColumnShapeFaultTest` deletes and overwrites the file, for new and for earlier snapshots, and changes it between the scan and the description.
`MachineLossTest.keepsTheInputsOfTheRankingOnSegments` loses the largest shard's worker.

**Cost.** Snapshots store one shape for each column, and `keymine-storage` now uses `keymine-lattice`. Creating a snapshot reads its largest local shard a second time, without decoding it.
In five alternating runs on 4 cores of a loaded machine, `profile --max-lhs 1` took these median times:

| Table | Without the verification | With it |
|---|---|---|
| One CSV file of 846 MB | 3.4 s (3.3 to 3.6) | 4.0 s (3.7 to 4.6) |
| One gzip file of 24 MB | 2.4 s (2.2 to 2.5) | 2.4 s (2.1 to 2.5) |

The first version read on through the splits, which decompressed the gzip file again and added 0.5 s.
