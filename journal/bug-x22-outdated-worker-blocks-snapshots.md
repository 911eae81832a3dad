# X22: a worker that missed an upgrade blocked snapshots, although it counted as down

**Found by** an independent tester of the operator's tools.

**Symptom.** One worker of three still ran 0.2.0, and every shard had a replica on the others. `snapshot create --equal-files replicas --expect-shards 3` failed with "The sender defines InferSchema differently".

**Cause.** A scan calls every registered worker, and tolerates only `UNAVAILABLE`. The old worker answered, with a refusal. Had the definitions been equal, it would have read its files by the rules of its own release.

**Fix.** Scans and verifications go through `VersionCheckedTransport`, which fails with `UNAVAILABLE` for a worker that has not reported the leader's version. The existing rules for a lost worker then decide
whether the others have all shards.

**Rejected.** The refusal cannot get another code, since the old release sends it. Skipping every dead worker would fail more scans on an overloaded cluster, where a heartbeat can be late while requests succeed.

**Tests.** `OutdatedWorkerTest` failed before. It also checks that a missing shard is refused.

**Cost.** A scan waits until a new leader has heard each worker or declared it dead. That takes about 30 s, once in a term, for an old worker that answers probes but whose heartbeats cannot be decoded.
