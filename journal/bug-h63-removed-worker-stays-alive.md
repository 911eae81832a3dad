# H63: a removed worker stayed alive for drivers after a change of leader

**Found by** an independent tester of the operator's tools.

**How it showed.** A worker was stopped and removed, and the leader changed before it had announced the death. While the address was silent, nearly every job took a further `--silence-timeout`, until the other workers restarted.

**Cause.** A worker's cache of the membership only added and replaced entries. A new leader's directory has no entry for a removed worker, so it never reported that as dead.

**Fix.** The first delta from another directory lists all its members, and the cache drops the others. A late delta of an earlier directory, which has no such list, is ignored.

**Rejected.** To clear the cache at a change of leader: the workers that the new leader has not yet heard would be lost to running drivers.

**Tests.** `WorkerDirectoryTest.makesWorkersForgetOneThatANewLeaderDoesNotKnow`, until now an expected failure, and `MembershipCacheTest`. The tester's script gives 0.4 to 0.6 s a job.

**Cost.** One list of ids for each worker and change of leader.
