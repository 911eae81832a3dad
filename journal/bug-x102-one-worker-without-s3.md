# X102: one worker that cannot reach S3 fails `snapshot create` as bad input

**Found by** an independent tester of the clients and connectors.

**How it shows.** One of three workers has its S3 connections reset. A snapshot of six objects with `--expect-shards 6` exits with 2, "worker-1: Cannot read s3://...: Connection reset", which no client retries.
With that worker killed, the snapshot is created. A join under the same fault reads the objects on the other workers.

**Cause.** `WorkerCalls.call` turned every `SHARD_UNAVAILABLE` into `INVALID_INPUT`, and no other worker was tried.

**Fix.** A worker that cannot read an object is sent no further one for that snapshot, and the others take over (`WorkerCalls.tryRead`). The error is reported once no worker is left, or after three attempts in turn,
so that a missing object is not tried on a thousand workers. A first version did the same for tables on the workers' disks; an existing test showed that it then accepted copies that differ.

**Test.** `SharedTableTest.readsASharedFileOnAnotherWorkerIfOneCannotReachItsStore` was the expected failure. It injects the worker's error; the tester's script, with MinIO, also covers the scans.

**Cost.** If no worker can reach the store, the refusal takes up to three times as long.
