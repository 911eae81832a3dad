# X38: an intact Delta table is refused after a MERGE that adds a column

**Found by** an independent tester of the fix for W43, which caused it. It was never released.

**How it showed.** After `merge(..., merge_schema=True)` in delta-rs, the commit was "truncated: it records num_target_files_added=2, but has 1 such actions", for every later version too.

**Cause.** In all five such tables, that metric was one above the number of files: it also counts the `metaData` action.

**Fix.** That action counts for a MERGE.

**Test.** `DeltaTableTest.readsAMergeThatHasChangedTheSchema`, and the tester's table from delta-rs 1.5.0. Other releases of delta-rs were not tried.

**A second refusal, kept.** With `--quote none --escape backslash`, a shard that has only a CRLF header is refused beside shards with LF rows. Under their reading, its last column's name would end
with a carriage return. The manual says that a table with both kinds of line end is refused.
