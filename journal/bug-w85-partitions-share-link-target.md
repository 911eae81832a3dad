# W85: two partitions that link to one file lost one partition

Release 0.5.0 replaced these rules and their tests; see [file-sets](file-sets.md).

**Found by** an independent tester of the connectors.

**How it showed.** `day=1/a.csv` and `day=2/a.csv` linked to one blob, as in a content-addressed store when a day is unchanged. Day 2 vanished, and `id` was a false key.

**Cause.** `ListFiles` listed one path for each real file, whatever its partitions.

**Fix.** Each partition with its own link to the file is a shard, as it would be with copies, by [the rule for all links](bug-w65-link-hides-partition.md). If one path resolves through the other, the table is refused.
The check that a manifest lists no file twice uses the same rule, since `profile` builds a manifest.

**Rejected.** Refusing the layout: any two equal files would make such a store unreadable. A first version accepted a file in a manifest once for each set of partition values, which would have counted `day=2` and its alias twice.

**Test.** `PartitionAliasTest.readsASharedLinkTargetInEachPartition` failed before the fix. `acceptsOneFileInAManifestOnlyThroughTheLinksOfDifferentPartitions` covers a cluster. The tester's case passes.

**Cost.** Such a table has more shards than before, so its `--expect-shards` changes.

## A regression: `day=latest` as a directory of file links

**Found by** an independent tester of the fix.

**How it showed.** `day=2/a.csv` and `day=latest/a.csv` linked to one file. Its rows counted twice, and the key `id` was lost.

**Cause.** A value without a digit marked an alias only on a link to a directory.

**Fix.** The table is refused if the selected shards of one file have, in one column, a value that starts like `2` or `v2` and one without a digit that is not NULL.

**Rejected.** Ignoring the second path: `day=unknown` may be a partition with the same rows.

**Test.** Both cases of `PartitionAliasTest.refusesADirectoryOfFileLinksThatMayBeAnAlias` failed before the fix. The tester's case is refused.

**Cost.** A content-addressed store in which `day=unknown` and `day=2` share a file is refused.

## `build=latest` beside `build=abc1`

**How it showed.** Two such file links have the form of `region=eu` beside `region=us1`, so the rows counted twice.

**Fix.** The table is refused if the selected shards of one file differ in a directory whose whole value is `latest`, `current`, `newest`, `last`, `previous` or `head`, in any case.

**Rejected.** Matching those words inside a value: `os=ubuntu-latest` and `os=macos-latest` are partitions.

**Test.** The three cases of `PartitionAliasTest.refusesADirectoryOfFileLinksBesideATextPartition` failed before the fix. Two testers' 14 fixed and 40 random layouts pass.

**Cost.** A content-addressed store in which `status=current` and `status=closed` share a file is refused.

**What remains.** Any other word, as in `build=prod`, is a second shard, as `env=prod` must be. `refusesADirectoryOfFileLinksWithAnUnconventionalAlias` is an expected failure.

**Expected failure.** `PartitionAliasTest.readsATextPartitionThatLinksToAnother` shows the opposite case: the directory link `region=west -> region=eu` is [an alias](bug-w65-link-hides-partition.md), so its rows are omitted.
