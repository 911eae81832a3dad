# X73: a manifest's links were checked with the default options

**Found by** reading the code, as a lead.

**How it showed.** `day=1/a.csv` and `day=2/hour=0/a.csv` linked to one file. With `--no-partition-columns`, `snapshot create --path` read two shards, but a manifest of the same paths was refused.
`--path` and `profile` also read `day=1/a.csv` and `region=eu/a.csv` as two shards, though they may be two views of the same rows.

**Cause.** `VerifyFiles` did not carry the table's options. Without partition columns, `PathAliasResolver` did not compare the directories of independent links at all.

**Fix.** `VerifyFiles` has the options. Two selected shards of one file must differ in a common partition column, whatever the options.

**Rejected.** Only passing the options: a manifest would then count the two views twice as well.

**Test.** `PartitionAliasTest.treatsLinksEquallyInAManifestAndAPatternWithoutPartitionColumns` failed before the fix.

**Cost.** None measured.
