# X16: an unchanged file is reported as changed if only some files have a partition directory

**Found by** an independent tester of the connectors, with `day=1/a.csv` beside `day=2/hour=5/b.csv`. `check`, `explain` and `violations` failed as soon as a rule was broken.

**Cause.** `hour` cannot be profiled without `--union-by-name`. To show a row, the reader replaced every such column by the one that the file stores. A directory's value is a part of the shard's checksum,
so the checksum then differed.

**Fix.** A directory column stays one, and the listing shows its value.

**Test.** `TableLayoutTest.listsRowsIfOnlySomeFilesHaveAPartitionDirectory`.
