# L4: one user's requests filled the replicated state until no coordinator could start

**Found by** an independent tester of the clients.

**Symptom.** About 20 contracts of 2 MB, in which a YAML alias repeated a long table name, each added up to 130 MB to the state. Three coordinators with 1 GB exited with `OutOfMemoryError`, again
at every restart, so the jobs could not be deleted.

**Cause.** The limit of 16 MiB on a log entry applied after compression, some fields had no limit, and nothing limited the sum. Long column names and finished jobs, which skip the queue's
limit, could do the same more slowly.

**Fix.** The leader refuses before it writes the log, so an existing log replays as before.

| What | Limit | Where |
|---|---|---|
| A string in a job's options; a column name | 100,000; 16,384 characters | `StateSizes` |
| The decoded options of a job; a decoded snapshot | 16 MiB; 256 MiB | `StateSizes` |
| Jobs and snapshots of all users; of one | 20%; 15% of the heap | `StateQuota` |
| The same with results, which queued equal jobs each get a copy of | 25%; 18.75% | `StateQuota` |
| The stored message of a failure | 4,000 characters | `WorkerRequests` |
| The readers that deleted snapshots keep for `row_count_change` | 100,000 in all | `SeriesHistory` |

The estimate is that of the decoded objects, from their JSON tokens: a list of short names takes 13 times its JSON. The leader keeps an upper bound, and measures the state only at the first request
of its term and when that bound would refuse one. A restore is not limited, so that every older backup still opens, and it now streams the state instead of reading it into an array.

**Measured** once each, on three coordinators with `-Xmx256m`, which two users filled until both were refused. The heap is the leader's after a full collection, in MiB.

| Filled with | Objects | Estimate | After a restart | After backup and restore |
|---|---|---|---|---|
| Contracts that repeat a long name | 7 | 43 | 51 | 66 |
| Contracts of 9,000 short names | 15 | 47 | 36 | 59 |
| Profiles answered from a stored result | 18,427 | 49 | 66 | 79 |
| Uploads with 100 long column names | 15 | 46 | 69 | 68 |

**A failed attempt.** In the last case the restore first ended with `OutOfMemoryError`, although the state was whole: the command then lists the snapshots, and a JSON response took several copies of
itself. `prune`, the way out of a full state, needs that list too. A response above 1 MiB is now formatted twice, for its length and then into the socket.

**Rejected.** A fixed quota is too small for a large heap and unsafe for a small one. A check in the state machine would make the replay depend on each coordinator's heap.

**Tests.** `StateLimitsTest`, `LargeResponseTest`, `SeriesHistoryLimitTest`. The length of a failure's message has no test.

**Cost.** A heap of 256 MiB holds about 14,000 small jobs of one user. A cluster that is already above the limit refuses new jobs and snapshots until it is pruned or gets more heap. Two users can
fill the cluster's share, which stops submits but nothing else.
