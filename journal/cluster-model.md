# One model of workers, failures, placement and memory

## Problem

The scan, the encoding and the search each decided for themselves which workers were usable, which errors to retry and how much memory to take.
A new exchange would have been a fourth copy. It needs three things that no copy had: each worker's own budget, notice of membership changes, and the replicas of a split.
The change was to keep the behaviour.

## Result

Counted in `keymine-engine/src/main`, at 966a3185 and after the first of two steps:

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
| One algorithm for all shard selectors | Rejected at first, because they seemed to balance different things. The second step built it for all but `SenderBalancer` |
| `ValueShuffle` as the `SplitSource` of a join | Built first, and replaced by `FileLocator`: rule jobs and the search for foreign keys also open sessions on files |
| Membership changes pushed by the host | Not built. A listener can compare the registry's view at an interval, which also shows unresponsive workers, and needs nothing from the hosts of a driver |
| Explicit services in every class | Stopped at two. Most of the other classes create a `Shuffler`, so they would pass on nearly all services. One exchange interface will replace those |

`addMembershipListener`, `getMemoryBudgets` and `listReplicas` were written for the new exchange. They had no caller, and the second step deleted them; commit 5446b707 has them.

## Check

`bin/benchmark planted-1m --workers 3 --generate=--heavy-share=0.3 -- --reducers 3` gave the checksum of 0.4.0. One run of each on four cores of a loaded machine took 9.85 s against 9.64 s, which is too few runs to show a difference.

## Second step: delete what exists twice

The engine and the kernel had 59,295 lines in `src/main`, against 58,652 at 966a3185. This step left 58,271, with 11 from other changes. The move of the file-set rules to `keymine-storage` is not counted.

| Change | Lines |
|---|---|
| One snapshot pipeline; one `SplitAssigner`; methods without a caller | -190 |
| Cache trailers and baseline pages through the message codec; scratch files throw coded failures; three timer loops on `PeriodicTask`; `PackedKeys` | -515 |
| One each of: tuple index, per-thread states, lookup of a worker's copy, acknowledgement of a request. Constructors that only tests called, and 18 getters within a package | -330 |

Shared helpers added 110 lines to other modules: `StoredCodec`, `RequestRouter.registerAction`, `Compute.runWithStates` and `Shard.getFileOn`.
The fault suites passed. No benchmark was run for this step.

**The estimate of 400 lines for the snapshot pipelines was wrong.** They shared schema inference, the scan and the last steps, which are now written once. Most of their
lines are checks that apply to only one kind of table: replicas and coverage for local files, and versions, ranges and recorded row counts for shared ones. Their two verifications stay for that reason.

**The largest repeat was no textual one.** A token-based search with normalized identifiers found four repeats of over five lines, and a search of the bytecode for unused members
found about ten. But three cache files and three kinds of baseline page each had a hand-written format, beside a codec that derives one from any record. `CacheLock` discards the cache of
another build, so the new formats need no migration. `StoredCodec` does not suit what users store.

### Split assignment

`SplitAssigner` replaces `WorkerLoads`, `ShardAssignment` and the selection in `FileLocator`. Callers give a split's candidates and its weight, in rows or bytes. The encoding and the first scan of
shared files choose as before. Readers of files now start on a shard's first replica and move for balance, as the encoding does; before, they took the least loaded replica in shard order.
`SenderBalancer` stays inside `SplitPlacement`: it moves single segments by measured speed, with a tolerance that keeps them in place.

### Not merged

| Pair | Reason |
|---|---|
| The two broadcasts | One pushes a task down a tree, and the other lets workers pull a cover and join one by one. The new exchange replaces the first |
| `WorkerCalls` and `WorkerClient` | Both use `WorkerRegistry`. What remains of the first is the wording and the codes of a failed scan |
| The loops over copies in `RowReader` and `SnapshotBuilder` | An unreadable copy is skipped in a job, but is bad input during a scan |
| The sorters and most hash tables | They are hot, and each is specialized to its layout |
| Services instead of `ClusterSession` | Of 57 files, nearly all pass the session on to a shuffle. Only `LegacyDeltaSchemas` became shorter without it |

### Kernels in the property tests

A worker loads the vector kernel only after about a CPU second of search, which small tables never reach. `EngineScenario` now gives it to every second worker, if the processor supports it.
With an exception planted in `Vector512Kernel.comparePairs`, all 19 tests of `EnginePropertyTest` fail.
