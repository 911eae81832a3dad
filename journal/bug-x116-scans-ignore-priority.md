# X116: the parsing of files ignores priorities

**Found by** an independent tester of the core. Beside another user's `low` job that parsed its files, the encoding of a `high` job took 2.0 to 2.4 times as long. Release 0.5.0 does the same.

**Cause.** All scans of a worker shared one queue of permits for splits, so the compute pool's weights saw only what that queue had admitted in order of arrival.

**Fix.** Each compute account has its own permits. The memory of all splits is still bounded by one limiter, so on a worker whose limiter is full, they are still admitted in order of arrival.

**Test.** `ShardStagerTest.admitsASplitWhileAnotherAccountHasAllItsPermits`.
