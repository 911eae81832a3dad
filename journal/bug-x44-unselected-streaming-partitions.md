# X44: a streaming sink was refused for partitions that `--where` omits

**Found by** an independent tester of the connectors; a regression from the fixes of [W52](bug-w52-uncommitted-streaming-files.md) and [W53](bug-w53-missing-streaming-file.md).

**How it showed.** A profile of yesterday's partition was refused while today's batch was running, and for good once retention had deleted an old day.

**Cause.** The sink's log was compared with the files before the filter was applied.

**Fix.** Uncommitted and missing files count only in selected partitions. `ListFiles` carries the filter for that. The command line's listings that only protect an output file, or look at the format, no longer check the files;
the snapshot does.

The next tester found that the filter was applied to the targets of links: `day=latest` hid a failed batch of `day=d2`. If a link has a partition directory that its target lacks, the whole sink is checked.

**Rejected.** Checking only the filtered paths. If a selected partition is missing altogether, only the other files show which directory the log's paths refer to.

**Test.** `TableLayoutTest.checksOnlyTheSelectedPartitionsOfAStreamingSink` fails if every partition counts. The tester's script passes.

**Cost.** One more field in a message between nodes.
