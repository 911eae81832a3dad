# W153: a PostgreSQL shard kept its snapshot when another shard's lock had expired

Found by reading the code during the fix of X87. A row that moved between two attempts was missing from a snapshot "at one point in time": 39 rows of 40.

## Cause

A shard whose release was confirmed kept its transaction, since it could not know that another shard's lock had expired. In the next attempt, `BEGIN` inside a transaction is only a warning in PostgreSQL,
so that shard kept the older snapshot and the other took a new one. It needs a pause of over 2 s between a lock and its release, as of one worker. MySQL's `START TRANSACTION` ends the earlier transaction.

`discardsTheSnapshotsOfAnExpiredLock` missed it, because its row moves before the second shard has a snapshot.

## Fix

Each attempt begins by rolling back the transaction of the one before.

## Test

`DatabaseTableContract.discardsTheSnapshotsOfAllShardsIfOneLockHasExpired`.

## Cost

One statement for each reader, after such an attempt.
