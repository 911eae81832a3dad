# One model of workers, failures, placement and memory

## Problem

The scan, the encoding and the search each decided for themselves which workers were usable, which errors to retry and how much memory to take.
A new exchange would have been a fourth copy. It needs three things that no copy had: each worker's own budget, notice of membership changes, and the replicas of a split.
The change was to keep the behaviour.

## Result

Counted in `keymine-engine/src/main`, at 966a3185 and after the change:

| | Before | After | What remains |
|---|---|---|---|
| Records of failed workers | 6, and 2 that the review had not counted (`WorkerCalls`, `EncodingInventory`) | 3 | `WorkerRegistry`; the unreadable copies of `FileLocator`; the backoff of each link in `SegmentCopier` |
| Sets of retryable codes, with the server's | 4, and a fifth in `JobExpiry` | 1 | `FailureClassifier` |
| Reply fields for a failed peer | 5, and `RunOutcome.failure` | 0 | `LoadCover.Reply` still says that its source failed, with any of four codes |
| Shard selectors | 6 | 6 | A driver's choices all end in one `SplitPlacement` |
| Lease loops | 2 | 1 | `PeriodicTask` |
| Files that read the size of a pool or the heap directly | 38 | 14 | The pool's creators and caches, and the enumeration. Two of the 38 moved to the kernel module. The review's search found 43 |
| Files that name `ClusterSession` | 85 | 58 | Classes that need three services or more, and the waves |
| Lines | | 324 more | |

**The guess of 600 fewer lines was wrong.** The records of failed workers were a field and a few lines each, and the reply fields about 15 lines each. The shared types need their own
declarations and comments: `WorkerRegistry` has about 250 lines, and `MemoryBudget` 100. Passing a service instead of the session costs an import, a field, a parameter and an assignment.
The model added 129 lines and the budget 115. The narrower constructors, with the simpler `RunOutcome`, added 80.

## Where the copies disagreed

| Case | The copies | Kept |
|---|---|---|
| `CANCELLED` | A driver's retry loop ends. `isWorkerFault` tries another worker unless its own thread is interrupted. The scan takes the worker for lost. The encoding and the leader start again | All, as one action, `RESTART_TASK`. They differ because only the starter of a task may restart it |
| `STALE_EPOCH` | The encoding and the leader start again; `isWorkerFault` does not | Both |
| `SHARD_UNAVAILABLE` | The driver retries without limit. The leader fails the job, and the scan reports bad input | All: the driver has already tried every copy, and a scan has no snapshot to wait for |
| `STATE_LOST` | The leader replaces a driver for it, but fails a job whose partial result meets it | Both |
| How long a failed worker is avoided | Until a ping succeeds (driver), 30 s (reducer), to the end of the attempt (scan, encoding), 2 to 64 rounds (a link for copies) | All. The registry has two states, unresponsive and excluded |
| Who is blamed for a cut link | A push excludes the target. A pull of fingerprints excludes the reducer, if the sender answers the driver. The encoding excludes the holder | All. `Failure.peerId` reports the fact, and the caller decides |
| Draining workers | Reducers drop them before the excluded ones, and shared files after | Both |
| Unreadable copies | `RowReader` stopped on any `SHARD_UNAVAILABLE` without a certain cause, and `RetryPolicy` only on one with another cause | `Failure.lostShardId` stops both. No caller of `RowReader` throws a third kind |

These differences from 0.4.0 are deliberate:

- If the threads of one sender fail differently, the first failure counts. Before, an unreachable reducer replaced any other failure. The same holds for the holders of an encoding step.
- A worker that does not answer while shared files are placed is not asked again in the at most two further placements of that attempt.
- A job that reads only files no longer reports the counter `reused_encoded_shards=0`, and the message of a failed peer is that of the transport.

## Options

| Option | Outcome |
|---|---|
| Exclude the peer of every failure in `WorkerClient` | Not built. A pull would then exclude the sender, which still has to serve its rows, instead of the reducer |
| Always encode the whole `Failure` | Not kept. A node of another build could not read the refusal that tells it to upgrade. The peer and the shard follow the message, and only if they are set |
| One algorithm for all shard selectors | Not built. They balance different things: rows along chains of replicas, bytes of shared files, cached columns, measured speed. Any merge moves shards, which is a change of behaviour to be measured with the new exchange |
| `ValueShuffle` as the `SplitSource` of a join | Built first, and replaced by `FileLocator`: rule jobs and the search for foreign keys also open sessions on files |
| Membership changes pushed by the host | Not built. The listener compares the registry's view at an interval, which also shows unresponsive workers, and needs nothing from the hosts of a driver |
| Explicit services in every class | Stopped at two. Most of the other classes create a `Shuffler`, so they would pass on nearly all services. One exchange interface will replace those |

`addMembershipListener`, `getMemoryBudgets` and `listReplicas` have tests, but no caller until the new exchange.

## Check

`bin/benchmark planted-1m --workers 3 --generate=--heavy-share=0.3 -- --reducers 3` gave the checksum of 0.4.0. One run of each on four cores of a loaded machine took 9.85 s against 9.64 s, which is too few runs to show a difference.
