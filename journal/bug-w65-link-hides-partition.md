# W65: a link to a partition removed it from what `--where` selects

**Found by** an independent tester of the inputs.

**How it showed.** With `region=default -> region=eu`, `--where "region IN ('eu', 'us')"` read 2 of 4 rows and gave a false key.

**Cause.** `GlobExpander` and `ListFiles` kept the first path of each file, and the filter ran afterwards.

**Fix.** The expansion keeps the other paths too: it enters a directory again through another link or with other partition values, but never inside itself.
`PartitionDirectories.selectPath` then takes the first path that the filter accepts. Every path passes the checks of the data root and the grants. Without a filter, a file has the same path as before.

**Rejected.** Preferring the real path. `--where day=2` would still omit `day=2/a.csv -> ../day=1/a.csv`.

**Test.** `TableLayoutTest.selectsALinkedFileByAnyOfItsPaths` failed before the fix, as did `selectsAPartitionThatALinkAlsoReaches` for the two links that sort first. The tester's script passes.

**Cost.** A directory is listed once more for each link to it; not timed. A pattern to which links add over 1,000,000 paths is refused.
