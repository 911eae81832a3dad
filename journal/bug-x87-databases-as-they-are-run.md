# X87: ordinary PostgreSQL tables were refused

Found by an independent tester of the database connector.

| How it showed | Cause |
|---|---|
| "function unaccent(unknown, text) does not exist", for a table with an index on the usual wrapper | The session's search path was `pg_catalog`, and the planner parses the bodies of SQL functions in a table's indexes |
| Two idle shards were refused after 60 s while autovacuum ran on one | `SHARE` conflicts with the vacuum, which the server cancels only for a request that has waited `deadlock_timeout`. Ours waited 400 ms at most |
| "too many connections", under `CONNECTION LIMIT 2`, or for 128 tables of one server | Each range's connection was required, the lock had its own, and all shards were opened at once |
| A role's `transaction_timeout` ended the read | It is new in version 17, and was not reset |

## Fix

**Search path.** The count and the `COPY` run with `pg_catalog`, the user's path and the table's schema. Each of their names was thought to have an exact match in `pg_catalog`; one had not ([W154](bug-w154-user-function-replaces-values.md)).
Rejected: that path for the whole session. The queries of the catalog call polymorphic functions, which a function in `public` would override.

**Autovacuum.** After a failed attempt, each shard looks in `pg_locks` for `SHARE UPDATE EXCLUSIVE`. If one has it, the next attempt first takes that mode on all shards, and only then `SHARE`.
That request cancels the autovacuum, and does not conflict with writers, so none queues behind it. It is held until the attempt ends, so no vacuum starts on another shard meanwhile.

| Rejected | Why |
|---|---|
| Waiting over 1 s for `SHARE` | It stops the writers of all shards for that long |
| Taking the weaker lock in every attempt | It conflicts with itself, so two snapshots of one table would deadlock across shards |
| Holding it across attempts | An `ALTER TABLE` would wait behind it for up to 60 s, and the writers behind that |

The server does not cancel a manual `VACUUM`, `CREATE INDEX CONCURRENTLY` or an autovacuum to prevent wraparound, and each mode that stops writers conflicts with them. The refusal now names that cause.

**Connections.** All shards open the connections that they need, and only then further ranges, as far as the server accepts them. PostgreSQL's first reader takes the lock itself, in a subtransaction, whose rollback keeps the snapshot.
Shards without the lock are read in batches of 32 for each server. After a refusal, the batch is half of what the server accepted, so that the application keeps some connections.
Locked shards need their connections at once, and the refusal says so. Not built: one session for all tables of a database, which would have to pass its snapshot between workers.

**Timeouts.** `transaction_timeout` is 0, and so are MariaDB's two timeouts for idle transactions.

## Tests

`PostgresEqualityTest.readsATableWithAnIndexOnAFunctionWithAnUnqualifiedName`; in `PostgresTableTest`, `locksATableDuringALongAutovacuum`, `stopsNoWriterWhileItWaitsForMaintenance` and
`disablesTheTransactionTimeoutAndReadsAnInfiniteIntervalFromVersion17`; in `DatabaseTableContract`, `readsOneRangeIfTheUserHasNoFurtherConnection` and `readsMoreShardsThanConnectionsOnlyWithOneSnapshotForEach`.
`takesNoSnapshotBeforeTheLock` guards the order of the new steps. The tester's scripts ran on PostgreSQL 15 and 18.

## Cost

A cancelled autovacuum starts again later, and repeats some of its work. A snapshot has one more request to each worker, and each attempt another. A server with over 8 shards gives each fewer than four ranges.

`profile` of two shards of 400,000 rows on PostgreSQL 15, each with a writer that updates a row every 2 ms. All share 3 cores of a machine at a load average of about 150. The median and range of three runs:

| | Command | Longest update |
|---|---|---|
| No vacuum | 3.0 s (2.8-3.1) | 17 ms (12-19) |
| An autovacuum on one shard | 3.8 s (3.5-3.8) | 20 ms (18-23) |
| The same with 0.5.0, one run | Refused after 61 s | 410 ms |

So the vacuum costs the writers one failed attempt of 10 ms.

CPU seconds of `profile --max-lhs 0` on two shards of six columns, alternately and three times each, on those cores. The new build has X88's conversion, and unrelated fixes.

| | 0.5.0 | After |
|---|---|---|
| 200 rows | 1.8 (1.7-2.0) | 1.9 (1.7-2.0) |
| 2 million rows in UTF-8 | 8.2 (7.9-8.5) | 8.3 (8.3-8.8) |
| The same in `WIN1252` | 7.9 (7.5-8.7) | 8.4 (8.4-8.8) |
