# W65: a link to a partition removed it from what `--where` selects

Release 0.5.0 replaced these rules and their tests; see [file-sets](file-sets.md).

**Found by** an independent tester of the inputs.

**How it showed.** With `region=default -> region=eu`, `--where "region IN ('eu', 'us')"` read 2 of 4 rows and gave a false key.

**Cause.** `GlobExpander` and `ListFiles` kept the first path of each file, and the filter ran afterwards.

**Fix.** The expansion keeps the other paths too: it enters a directory again through another link or with other partition values, but never inside itself.
`PartitionDirectories.selectPath` then takes the first path that the filter accepts. Every path passes the checks of the data root and the grants. Without a filter, a file has the same path as before.

**Rejected.** Preferring the real path. `--where day=2` would still omit `day=2/a.csv -> ../day=1/a.csv`.

**Test.** `TableLayoutTest.selectsALinkedFileByAnyOfItsPaths` failed before the fix, as did `selectsAPartitionThatALinkAlsoReaches` for the two links that sort first. The tester's script passes.

**Cost.** A directory is listed once more for each link to it; not timed. A pattern to which links add over 1,000,000 paths is refused.

## Two regressions, and the rule that replaced this one

**Found by** an independent tester of the fix.

**How they showed.** With `day=3/previous -> ../day=2` and so on, `--where day=3` read 6 rows for 2, and with `day=latest -> day=3`, `--where "day <> '3'"` read the excluded day.
A chain of 60 such links was refused with "Too many levels of symbolic links", also without a filter.

**Cause.** `selectPath` accepted any path, so a row's partition value depended on the filter. `GlobExpander` followed the whole chain again for each partition value.

**Fix.** If the filter accepts one path of a file and rejects another, the table is refused with both paths. That includes the first case above: nothing shows whether a link is meant to add rows to a partition.
Directories that are already expanded are entered through at most four nested links.
With `day=1/next -> ../day=2`, the first path gave every row `day=1`, also without a filter. A path whose link leaves its partition now comes after the others with the same partition columns.

**Rejected.** Following no link inside a directory that is entered again. A filter would miss the second name of a partition whose subdirectories are links to other disks.

**What remains.** If the first visit of a directory passes through more than 40 links, as in a long chain of `next`, the table is refused, as it was before W65.
`PartitionAliasTest.readsALongChainOfLinksToTheNextPartition` is an expected failure, as is `readsATableToWhichLinksAddOverAMillionPaths` for the other limit.

**Test.** `TableLayoutTest.readsPartitionsThatLinkToTheirSiblings`, `refusesAFilterThatSelectsOnlyOneNameOfAPartition` and `refusesAFilterThatSelectsOnlyOnePathOfAFile` failed in all five cases before the fix.
The last two replace `selectsALinkedFileByAnyOfItsPaths` and the two ambiguous cases of `selectsAPartitionThatALinkAlsoReaches`. The tester's chain is read, and both filters are refused.

**Cost.** An ambiguous filter needs a pattern that omits the link. A chain adds up to four paths for each file, which count towards the limit of 1,000,000.

## A link above a second partition level, and one rule for all links

**Found by** an independent tester of the connectors.

**How it showed.** With `day=1/next -> ../day=2` above `hour=` directories, every row had `day=1`, and the result was `FD ->1` for `UCC 0,1,2`.
One level sufficed if the file itself was a link to another disk.

**Cause.** `isInsidePartition` compared the file's real path with the last `name=value` directory only. More generally, `selectPath` fell back to the first path, so the order of names chose the values.
[W84](bug-w84-alias-without-partition.md) and [W85](bug-w85-partitions-share-link-target.md) have that cause too.

**Fix.** `PathAliasResolver` replaces `selectPath`, and never chooses between values by order or by the filter. It ignores aliases: a path through a link to a listed partition directory under another name,
one with two values for a column, and one with only some of another's values. Each remaining partition is a shard if all have the same columns and their own link to the file. Otherwise the table is refused with both paths.
The filter only decides refusals: an ambiguous file that it excludes under both paths does no harm.

**Rejected.** Testing every `name=value` directory against the real path. No path passes if the file lies on another disk.
Taking every link between sibling partitions for an alias. `day=2 -> day=1` may be an unchanged day, so a link whose value has a digit is no alias.

**Test.** `PartitionAliasTest.ignoresTheAliasesOfAPartition` compares the rows of 12 layouts, in both orders of names, with and without filters; 11 failed before the fix.
All 7 cases of `refusesAFileWithAmbiguousPartitionValues` failed. The tester's script passes.

**Cost.** Ambiguous layouts that were read under one of their paths are refused, also with `--no-partition-columns`. The links of a file are resolved once more if its paths differ in their values; not timed.

**What remains.** `region=west -> region=eu` cannot be told from `region=default -> region=eu`, and is an alias. `PartitionAliasTest.readsATextPartitionThatLinksToAnother` is an expected failure.

## Two layouts that this rule refused

**Found by** an independent tester of the fix.

**How they showed.** `day=2 -> ../disk/day=2` beside `day=latest -> ../disk/day=2`, which `ln -sr` writes, was refused. So was `day=3 -> day=2` with `--no-partition-columns`.

**Cause.** `removeAliases` compared link targets only with a partition's own directory entry. `PathAliasResolver` never read the `partitionColumns` option.

**Fix.** A link target that has the partition's name is that partition too. A path that resolves through another joins its shard if their values are equal in the columns that the option names.

**Rejected.** Accepting a target of any name: `day=1 -> disk` and `day=latest -> disk` do not show which is the alias.
One shard for each file without partition columns: it would drop the rows of [W85](bug-w85-partitions-share-link-target.md) again.

**Test.** `PartitionAliasTest.ignoresAnAliasToTheTargetOfALinkedPartition` and `readsALinkedPartitionOnceWithoutPartitionColumns` failed in all five cases before the fix. The tester's cases pass.

**Cost.** The links of each partition directory above a file with differing paths are listed once; not timed.
