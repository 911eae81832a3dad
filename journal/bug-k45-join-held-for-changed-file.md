# K45: a join failed instead of being held

**Found by** a review of the documented limits.

**How it showed.** A join failed with `invalid_input` if a file had changed or was missing and had no replica, although such a file counts as unreachable for every other job.

**Cause.** `FileLocator` excluded a failed copy for good, and failed the job with the last one.

**Fix.** After the last copy the shard is unreachable, so the job is held, and all its copies are tried again. The exceptions are those of [X1](bug-x1-replicas-for-rule-jobs.md).
The history checker now accepts a failed join only on an upload.

**Test.** `RuleJobFilesTest.readsAnyIntactReplicaAndIsHeldWithoutOne`, for a join and a listing of orphans. `JoinScenarioTest` expected the failure on a cluster; it now expects it of a job that does not wait.

**Cost.** As for X1.
