# R36: no snapshot while about 16 transactions across shards are always in progress

Found by the connector's own test with more writers. [The design](database-shards.md#the-lock-timeouts) has the cause: a writer that holds one shard waits for our lock on another, and an attempt succeeds only if no writer does.

**Failed attempt.** An attempt now has a step of preparation, after which PostgreSQL's lock is the first statement of its request. The guess was that locks which arrive closer together catch fewer writers between their two shards.
It made no measurable difference. With 16 writers on four servers, all on 3 cores of a machine at a load average of over 150, 0.5.0 had a snapshot in two of three runs, after 43 and 50 s, and this build in one of three, after 76 s with the command's start.

**Considered.** Opening one shard at a time lets its blocked writers through, but as many new ones then stop at their second shard, and no server shows which waiter holds another shard.
The proof from `pg_locks` that the design describes cannot exclude every way past a queued lock, and MySQL has no counterpart. An error in it would be a torn snapshot.

**Open.** The refusal names the cause, and `--consistency per-shard`.

**Test.** `PostgresTableTest.takesASnapshotWhileATransactionAcrossShardsIsAlwaysInProgress` is expected to fail.
