# K55: the history checker exempted searches on copies, and joins around changed files

**Found by** a review of checks that were changed after they failed (5cddfbcd). Judged by a developer who did not write the change.

**Verdict: both too lenient.**

- A search may run on [copies](../docs/guarantees.md#long-jobs). But any job that ever reported `copied_segments` exempted all searches of its snapshot, even earlier ones. Now that job must
  have been submitted before the worker stopped. The history does not say when the copies were finished; a missing shard would still change the result, which is compared exactly.
- No promise lets a join fail with `invalid_input` because source files changed, and the workload joins no upload. The exemption and its margin of 60 s are removed.

**Tests.** `HistoryCheckerTest.acceptsASearchOnCopiesOnlyIfTheyPrecedeTheFault` and `findsAJoinThatFailsForChangedSourceFiles`, which failed before.
A run with `--small-thresholds`, 114 faults and 120 jobs that copied codes passes the stricter rules.
