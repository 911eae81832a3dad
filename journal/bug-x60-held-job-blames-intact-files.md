# X60: a job that was held at the column limit named intact files as missing

**Found by** an independent tester of the fix for X53.

**Symptom.** Two small workers had the same 600 files, and one was killed. The status named that worker, but also said that the other's files had changed or were missing. The job completed when the worker returned.

**Cause.** `EncodingRun.requireAllCopies` throws the failure for unreachable shards, for which the status described every copy as unavailable.

**Fix.** Only the run knows which copies it cannot use. It names them and the limit in `JobProgress.holdCauses`, which the status shows instead. The scheduler keeps them while the held job has no driver.

**Tests.** Both cases of `TakeoverLimitTest` fail without the fix. `SchedulerTest` covers a preempted driver. The tester's script passes.

**Cost.** A run's outcome and a driver's progress have one more field. Neither is stored.
