# W65: a link to a partition removed it from what `--where` selects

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

**Test.** `TableLayoutTest.readsPartitionsThatLinkToTheirSiblings`, `refusesAFilterThatSelectsOnlyOneNameOfAPartition` and `refusesAFilterThatSelectsOnlyOnePathOfAFile` failed in all five cases before the fix.
The last two replace `selectsALinkedFileByAnyOfItsPaths` and the two ambiguous cases of `selectsAPartitionThatALinkAlsoReaches`. The tester's chain is read, and both filters are refused.

**Cost.** An ambiguous filter needs a pattern that omits the link. A chain adds up to four paths for each file, which count towards the limit of 1,000,000.
