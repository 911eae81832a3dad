# L12: a `prune` during a restore destroys a recent result

**Found by** an independent tester of the operator's tools.

**How it showed.** A recent job shared the result file of an old one. `prune` deleted the old job before the recent one was restored. Both commands exited with 0, and the recent job was
`complete` without a file or a snapshot.

**Cause.** A restore adds snapshots, then jobs. Until it has finished, the state understates what is in use. [L9](bug-l9-backup-during-restore.md) was the same gap for backups.

**Fix.** The leader refuses to delete a job or a snapshot while a restore is unfinished. The test is not in the state machine, so that logs with such a deletion replay as before. A `prune` that lists during the
restore and deletes after it is stopped by [L13](bug-l13-prune-races-with-job.md).

**Cost.** After an interrupted restore, nothing can be deleted until it is repeated.

**Test.** `BackupTest.refusesDeletionsUntilARestoreHasFinished`.
