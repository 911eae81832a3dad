# R42: a lost database connection was `invalid_input`

Found by [the release check](release-check.md). A server that restarted or ended a session during the read gave 422, which no client repeats.

## Cause

Every failure of a driver had that code. A worker could not answer `unavailable` either, since the leader takes that for the loss of the worker.

## Fix

`DatabaseFailures` classifies a failure by its SQLSTATE. A lost or refused connection, a shutdown, a cancelled statement and a conflict with a standby's recovery are `SHARD_UNAVAILABLE` on the worker, and `unavailable` for the client.
A refused connection must count, or the retry would end while the server restarts. An unknown host, a refused login and a failure of TLS remain `invalid_input`.

## Tests

`DatabaseTableContract.reportsALostConnectionAsUnavailable` and `DatabaseClusterTest.readsAgainIfAConnectionIsLostDuringTheRead`.

## Cost

A wrong port now exits with 1 instead of 2, and on a cluster only after the client's retry timeout.
