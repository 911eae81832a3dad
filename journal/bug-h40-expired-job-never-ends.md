# H40: a job whose empty result could not be built never ended

**Found by** an independent tester of the operator's tools.

**Symptom.** Release 0.3.0 had queued a job with a `--columns` name that is now refused, and its timeout passed during the upgrade. It stayed `queued` and blocked `snapshot delete`. Eight such jobs blocked the expiry of others.

**Cause.** `JobExpiry` retried every error of a partial result except `DISK_FULL` and `LIMIT_EXCEEDED`.

**Fix.** It retries only `UNAVAILABLE`, `STALE_EPOCH` and `CANCELLED`. Any other exception fails the job, with its code and message.

**Test.** `SchedulerTest.failsAnExpiredJobWhoseOptionsAreInvalid`.

**Cost.** A write error while the empty result is stored fails the job with `internal`, although a retry might have ended it `partial`, without any level.
