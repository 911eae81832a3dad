# H65: workers fenced the epochs of a lost history

**Found by** an independent tester of recovery.

**How it showed.** After a rollback and `force-rejoin`, a job whose driver had been replaced five times in the lost history failed as `driver_lost`: each new driver was refused as `stale_epoch`.

**Cause.** Workers and checkpoints keep the highest epoch of a job, and the old state counted on from its own.

**Fix.** The command that starts the first term of a new cluster id withdraws all drivers, and raises the epochs of the active jobs to the leader's time in milliseconds. Older log entries lack that number, and replay as before.

| Rejected | Because |
|---|---|
| Workers forget their epochs when the cluster id changes | A driver of the lost history that is still running fences them again, and checkpoints have epochs too |
| A fixed step | A second rollback to the same copy repeats the epochs of the first |
| Not counting `stale_epoch` as a failure | A driver could share its epoch, and so its state on the workers, with one of the lost history |

**Test.** `RolledBackJobTest`, until now an expected failure.

**Cost.** Every `force-rejoin` restarts the running drivers from their checkpoints. The log entry `StartTerm` has a new component.
