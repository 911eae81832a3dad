# X119: a stall during a lock request of MySQL or MariaDB was `invalid_input`

**Found by** an independent tester of the database fixes, in a run with random stalls. The error was "Unknown thread id", which no client repeats.

**Cause.** A late lock request is cancelled by `KILL QUERY`. After a stall of 2 s, the server has ended the lock's idle session, so that statement fails. So does the request, if it was the one that stalled.

**Fix.** Both failures void the attempt, and the next one opens another connection. If the server is down, that reports `unavailable`.

**Test.** `MariaDbTableTest.repeatsAnAttemptWhoseSessionExpiresDuringTheLockRequest`.

**Cost.** None.
