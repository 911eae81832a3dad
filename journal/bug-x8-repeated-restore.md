# X8: a restore that was repeated at once was refused

**Found by** an independent tester of the operator's tools.

**Symptom.** After an interrupt, the repeated `backup restore` exited with "Job ... cannot go from COMPLETE to COMPLETE" in 2 of 4 attempts.

**Cause.** The leader continues the first restore as far as its socket has data. Both restores read the restored jobs once, and then added the same ones.

**Fix.** A leader runs one restore at a time. The second one commits `BeginRestore` before it reads the state, so it also sees a command of the first whose
outcome was unknown.

**Rejected.** An idempotent `RestoreJob` would change how an existing log replays, and the slower restore could revive a job that a user had deleted after
the faster one finished.

**Test.** `BackupTest.finishesARestoreThatIsRepeatedWhileItRuns`.

**Cost.** A repetition waits for the first attempt: at most the idle timeout of 30 s, if its client has stalled.
