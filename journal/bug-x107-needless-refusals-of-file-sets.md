# X107, X108: needless refusals that two fixes caused

**Found by** an independent tester of the fixes. 0.5.0 accepts each of these inputs.

## X107: a hidden file without rows refuses the table

**Symptom.** Since 2b955847, these directories exit with 2, "this data file would be omitted":

- `_header.txt` or `_HEADER` with only the header line beside CSV shards, or a Parquet `_schema` of 0 rows beside Parquet shards.
- A log named `_20270110_log` beside `000000_0`, or `_2027-01-done` beside `2027-01-08`. The message's first advice, to pass its path too, would read the log as data.

**Cause.** `DirectoryInspector.findShardWithHeaderOf` compares the first line or `PAR1`, and does not check that a row follows. `FileExtensions.parseNameType` replaces every word after the first digit, also `log` and `done`.

**Fix.** A header counts only if a row follows, or the Parquet footer has one. A plain word in a hidden name [does not match a number](bug-w147-hidden-files-masked.md).

**Test.** `FileSetTest.ignoresAHiddenFileWithoutRows`, with one case for each cause. The Parquet case has no test.

## X107: a job beside the selected files refuses them

**Symptom.** Since 2b955847, both of these exit with 2:

- `profile t/day=1/a.csv t/day=2/a.csv` while `t/day=3/_temporary` is being written. This is documented. `--expect-shards 2` lifts it, and `t/day=1 t/day=2` passes.
- `profile 't/*/orders.csv'` while an unrelated job writes `t/spark_out/_temporary/0/part-00000.csv`, although `spark_out` is no partition and none of its files is named `orders.csv`.

**Cause.** Both come from the guard against an omitted unfinished partition. The first is in `LocalListing.listUnfinishedPartitions`. In the second, `GlobExpander` and `SegmentGlob.matchesDirectory` inspect every parent of the last segment.

**Both refusals stay.** A shell's expansion of `t/*/a.csv` passes the same paths as the first. An exception for the second caused [a wrong answer](bug-w146-job-without-files-ignored.md), and was removed.

## X108: an emptied local cluster does not declare its size

**Symptom.** Since a7b0e9f1, after `cluster stop`, the removal of `nodes/*` and `cluster start`, `snapshot create --expect-shards any` is refused: "The cluster's size is not declared".

**Cause.** `LocalCluster.declareNewSize` keeps `declared-size` outside the nodes' state, and without the cluster's id.

**Fix.** `cluster start` removes that file if no node has state. If a worker still has some, the declaration stays void, as after a restore.

**Test.** `ClusterCommandsTest.declaresTheSizeAgainWhenAllNodeStateIsRemoved`.
