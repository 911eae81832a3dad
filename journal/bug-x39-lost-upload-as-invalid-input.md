# X39: a lost upload failed some jobs with `invalid_input`

**Found by** a review of the fix for [K45](bug-k45-join-held-for-changed-file.md). The test showed the same fault for conditions.

**How it showed.** With every copy of an upload gone, a join, a listing of orphans and a rule with `where` failed with `invalid_input` and exit status 2. The manual names `shard_unavailable`,
which other checks and listings gave.

**Cause.** A driver retries `SHARD_UNAVAILABLE` without end, so two callers used another code to stop it.

**Fix.** `RetryPolicy` does not retry a failure whose cause is a `ShardLostException`, and both callers keep the code.

**Test.** `RuleJobFilesTest.failsWithShardUnavailableIfAnUploadHasLostEveryCopy`. Four of its five cases failed before.

**Cost.** In one process, these jobs now exit with 1 instead of 2 if a file changes during the run, as other checks do.
