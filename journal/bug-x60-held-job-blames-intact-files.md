# X60: a job that is held at the column limit names intact files as missing (open)

**Found by** an independent tester of the fix for X53.

**Symptom.** Two small workers had the same 600 files, and one was killed. The status named that worker, but also said that the other's files had changed or were missing. The job completed when the worker returned.

**Cause.** `EncodingRun.requireAllCopies` throws the failure for unreachable shards, for which the status describes every copy as unavailable.

**What a fix needs.** A separate reason in the held status. None was tried, and there is no test.
