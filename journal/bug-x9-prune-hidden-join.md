# X9: `prune` deleted a snapshot that another user's join had used

**Found by** an independent tester of the operator's tools.

**Symptom.** One user joined a private snapshot with a shared upload. The upload's owner ran `prune`, which deleted it. An admin's `prune` kept it.

**Cause.** The command took the used snapshots from the jobs that its caller can list, and a join is hidden unless the caller reads all of its snapshots.

**Fix.** The list of snapshots gives the owner and admins a `job_count`, which includes hidden jobs. `prune` keeps a snapshot unless it deletes that many of its jobs. This also keeps it from
stopping with 409 at a hidden join that is unfinished.

**Rejected.** A conditional `DELETE` would have left `--dry-run` with another plan than the real run.

**Test.** `OperatorCommandsTest.prunesNoSnapshotThatAHiddenJobUsed`.

**Cost.** An owner learns how many hidden jobs used a snapshot. A list of snapshots passes once over all jobs.
