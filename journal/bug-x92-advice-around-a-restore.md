# X92: around a restore, two messages advised steps that lose data

**Found by** two independent testers, of the operator's tools and of recovery.

| Symptom | Cause | Fix | Test in `RollbackTest` |
|---|---|---|---|
| A repeated `snapshot create` said that a file "was removed", and advised deleting the snapshot, while its worker had not started since the restore | A backup has no registrations, and a worker that was never asked counted as one that had answered | Only a worker that has listed its files can lack one. A shard without a registered worker is `unavailable`, and the message names the workers | `reportsAWorkerThatHasNotStartedSinceARestoreAsUnavailable` |
| For 10 s after its restart, an empty coordinator refused `backup restore`, and offered `--accept-data-loss` | Without a term, any recorded loss was reported, also the kind that a restore ends. The term waits for the workers that the empty state has registered | That case is `unavailable`, which clients retry | `asksARestoreToRetryUntilTheTermOfAnEmptyStateHasStarted` |

Both tests failed before. All other messages that advise a deletion or a forced rejoin were read. They name the harmless step first, except the one of the upload quota, which counted uploads in progress without saying so;
see [X91](bug-x91-retry-outcome.md).

**Cost.** For a shard whose workers were all retired, the repeated command now exits with 1 after its retries, and not at once with 2.
