# L13: `prune` deletes an upload that a job used while it ran

**Found by** an independent tester of the operator's tools, with a `prune` of 4,000 jobs.

**Cause.** `prune` lists the jobs once, and deletes snapshots last. The server refused only for an unfinished job.

**Fix.** `prune` deletes with `unused=true`, which the state machine refuses if any stored job has used the snapshot. It then says that it kept the snapshot, and goes on. Listing again before each
deletion would only have made the interval shorter.

**Cost.** The command has a new field. Each such deletion passes over the stored jobs once more.

**Test.** `OperatorCommandsTest.prunesNoSnapshotThatAJobUsesMeanwhile`.
