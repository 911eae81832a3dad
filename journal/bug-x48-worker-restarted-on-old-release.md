# X48: a worker that restarted on an old release still blocked snapshots

**Found by** an independent tester of the fix for [X22](bug-x22-outdated-worker-blocks-snapshots.md).

**Symptom.** The leader had heard a worker, which then restarted on 0.3.0 at the same port. A snapshot with replicas failed with "The sender defines ListFiles differently".

**Cause.** `VersionCheckedTransport` trusted the last heartbeat. The old release's heartbeats cannot be decoded, so they never replaced it.

**Fix.** A request goes to a dead worker only after a probe has shown that the process of that heartbeat still answers. A worker whose heartbeat is merely late is therefore still used.

**Tests.** `OutdatedWorkerTest.ignoresTheVersionOfAnEarlierProcessAtTheSameAddress` failed before. The tester's script passes with 0.3.0.

**Remainder.** A tester of this fix still got the refusal for under a second, until the leader had declared the worker dead. A request that a live worker refuses as `invalid_argument` is now followed by the same probe, and fails as `unavailable` if another process answers.
A probe before every request was rejected for its round trip.

**Cost.** One more round trip for each request to a dead worker. `cluster workers` still lists a dead worker with the version that it last reported.

**Test of the remainder.** `WorkerDirectoryTest.treatsAWorkerThatRestartedOnAnOldReleaseAsDownAtOnce` failed before.
