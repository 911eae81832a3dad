# W66: a linked partition escaped the checks of its table

Release 0.5.0 replaced these rules and their tests; see [file-sets](file-sets.md).

**Found by** an independent tester of the inputs.

**How it showed.** A partition was moved to another disk and linked back. In a streaming sink, a failed batch was read (8 rows for 6) and a lost partition went unnoticed (4 for 6). A partition of a Delta table was read with its deleted rows (5 for 2).

**Cause.** Tables were searched only above a file's real path. `NamedFiles` had the same mistake, for one named file and for manifests.

**Fix.** `DataRoot.listLocations` follows a path one link at a time, and tables are searched above each link too. A sink or table recognizes its file under any of these paths.
Whether the filter applies to a sink ([X44](bug-x44-unselected-streaming-partitions.md)) is decided for each sink.

**Rejected.** Searching above the listed path alone. It misses a link to a linked partition, and would refuse `table/../plain`.

**What remains.** Nothing marks the moved directory itself, so it is read as plain files under its new path. `TableLayoutTest.refusesAnUncommittedFileUnderTheNewPathOfAMovedPartition` is an expected failure.

**Test.** `TableLayoutTest.checksALinkedPartitionOfAStreamingSink`, `refusesALinkedPartitionOfATableFormat` and `acceptsTheSameNamedFilesOfADeltaTableAfterTheyBecomeLinks` failed in all seven cases before the fix. The tester's script passes.

**Cost.** Each listed path is resolved once more; not timed. Unrelated files that are linked into a table's directory are refused through that link, as copies there already were.

## A data root that is the link

**Found by** an independent tester of the fix. With `--data-root sink/shard=0`, moved and linked back, a failed batch entered the snapshot: 3 rows for 2.

**Cause.** `listLocations` started at the real path of the data root.

**Fix.** It starts at the configured path.

**Test.** `SnapshotBuilderTest.checksTheStreamingSinkAboveADataRootThatIsALink` failed before the fix. The tester's script passes.

**Cost.** The links of the data root are followed once more for each listed path; not timed.
