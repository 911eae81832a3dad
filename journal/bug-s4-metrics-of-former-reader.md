# S4: `/metrics` gave a former reader violation counts

**Found by** an independent tester of the replicated state.

**How it showed.** After a reader was removed from a snapshot, the report of their check answered 403, but `keymine_rule_violations` still had its counts.

**Cause.** `RuleGauges` tested only who owns the job.

**Fix.** Except for monitors, it also tests access to the check's snapshot, the tables of its foreign keys, and the previous snapshot that it recorded.

**Test.** `RowCountChangeTest.omitsTheMetricsOfAFormerReader`.

**Cost.** None.
