# W84: `current -> day=2` made that day NULL

**Found by** an independent tester of the connectors.

**How it showed.** A listing showed NULL for the day, but `2` under `--where 'day>0'`. `profile` advised `--union-by-name`, which then gave a wrong result.

**Cause.** `selectPath` took the partition columns of the first path that the filter accepted, and `current` sorts before `day=`.

**Fix.** A path with only some of another's partition values is an alias, by [the rule for all links](bug-w65-link-hides-partition.md).

**Test.** The three `current` layouts of `PartitionAliasTest.ignoresTheAliasesOfAPartition` failed before the fix. The tester's case passes.

**Cost.** None beyond that of the rule.
