# K33: one worker's key reads every data root

Part of the trust model since release 0.5.0; see [trust-model](trust-model.md). The rest describes release 0.4.0.

**Found by** a review of the documented limits.

**Symptom.** A worker answers the engine's requests from any certificate of the cluster. In the test, a worker that drives no job lists another worker's data root.

**Cause.** Any worker can drive a job, so workers send each other the requests that read rows. The only check of a sender is `CoordinatorOnly`, which covers Raft and uploads.
A `JobTag` and a `ReadScope` are statements of the sender, and nothing signs them.

**What an attack needs.** One worker's `node.key` and `node.pem`, a route to the other workers' node ports, and a program that speaks this build's messages. A user's token or the
network alone is not enough. With them, one reads every data root regardless of grants, and can return false rows or results for the jobs in which that worker takes part.

**What a fix would take.** The leader would sign a short-lived grant for each job and epoch, with the driver's id and the snapshot's shards. Every engine handler would check it against the
peer's certificate, and relays would pass it on. That limits reads to the jobs in which the worker takes part, which for a reducer is most jobs. False results need more: each reducer's
and driver's work would have to be repeated on another machine. Neither was attempted. Marking `ListFiles` as `CoordinatorOnly` would hide only the names, since drivers need `ReadRow` and the shuffles.

**Test.** `NodeTrustTest.refusesAWorkerThatDrivesNoJob`, an expected failure. It shows the listing only; the rest is from reading the handlers.
