# W85: two partitions that link to one file lost one partition

**Found by** an independent tester of the connectors.

**How it showed.** `day=1/a.csv` and `day=2/a.csv` linked to one blob, as in a content-addressed store when a day is unchanged. Day 2 vanished, and `id` was a false key.

**Cause.** `ListFiles` listed one path for each real file, whatever its partitions.

**Fix.** Each partition with its own link to the file is a shard, as it would be with copies, by [the rule for all links](bug-w65-link-hides-partition.md). If one path resolves through the other, the table is refused.
The check that a manifest lists no file twice uses the same rule, since `profile` builds a manifest.

**Rejected.** Refusing the layout: any two equal files would make such a store unreadable. A first version accepted a file in a manifest once for each set of partition values, which would have counted `day=2` and its alias twice.

**Test.** `TableLayoutTest.readsASharedLinkTargetInEachPartition` failed before the fix. `acceptsOneFileInAManifestOnlyThroughTheLinksOfDifferentPartitions` covers a cluster. The tester's case passes.

**Cost.** Such a table has more shards than before, so its `--expect-shards` changes.
