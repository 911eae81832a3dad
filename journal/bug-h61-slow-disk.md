# H61: one slow disk stalled every job

**Found by** an independent tester on 32 machines, and in a review of the engine's locks.

**Symptom.** One worker's disk was limited to 2 MiB/s and 20 operations a second. Two jobs made almost no progress for a minute, until that worker's probe timed out, although its rows had two copies.

**Causes.**

1. A sender's speed is measured by pulls that have ended. Every reducer's slots held tasks whose pulls had not, so no worker was idle for a backup either.
2. `JobRegistry` released a job's state under its one lock, and the release of a task waits for its spill. Every request of every job needs that lock. The cache of encoded shards deleted files under its lock too, and the heartbeat thread deleted checkpoints.
3. File access pins the carrier of a virtual thread, so a few spill files could block all handlers of the worker.

## Fix

The worker decides. `DiskHealth` sums the time in which a read or write of a job is running. After 5 s at under 8 MiB/s, `DiskSpeedMonitor` confirms that with a direct write and read of 8 MiB. The reply to `ListSplits`, which
the copier of a long job requests every 5 s anyway, has the flag. The driver then treats the worker like a draining one for its rows, packs its open stages again, and interrupts the tasks that still read from it.

State is released and files are deleted outside those locks. At most half as many virtual threads as there are cores access scratch files at once.

| Rejected | Because |
|---|---|
| Cutting the worker off, as for a hung disk | A job without copies would be held, and it can finish |
| The leader drains the worker | Of four workers, that loses a quarter of the reducers, whose tasks need no disk. The driver excludes it only among 8 or more |
| The jobs' rate alone | Small reads from a healthy network disk, or a starved process, look the same |
| The probe alone, all the time | It would load every disk, and take half of a slow one. It runs only if the jobs' rate contradicts the present state |
| Counting syncs and checkpoints | A sync can wait for seconds on a healthy disk, and no search waits for it |
| File access on platform threads | Two context switches for each 64 KiB, while all cores are busy |

## Tests

`SlowDiskTest` blocks every pull from one holder for ever, and needs the reference result. `DiskSpeedMonitorTest` has the decisions, and `JobRegistryTest` the lock.

Four real workers with pools of 48 MB searched 4 million rows x 16 on three cores of a busy machine. A preloaded library limited all reads and writes of one worker's state directory to 2 MiB/s, from 8, 10, 13 and 16 s on. All runs had one checksum.

| Build | Seconds |
|---|---|
| This one, without the fault | 27.3, 33.6, 28.4, 25.4 |
| This one | 33.7, 31.9, 34.2, 33.7 |
| Before | 48.8, 44.7, 36.3, 37.1 |

At this size the old build stays within 30 s plus 20% too. The stall on 32 machines has not been repeated.

## Cost and limits

One uncontended lock twice for each read or write of the cache. The flag is ignored if over a quarter of the workers have it.
The cache still links files, and evicts for its heap limit, under its lock.

## The rest: one policy, and the only task

That fix left a slow disk as a second case beside an isolated holder, known only to long searches. `WorkerMonitor` now asks for the flag in jobs of every kind, in place of `ListSplits`, and
[one set of avoided holders](../docs/architecture.md#avoided-holders) has the draining, the isolated and the slow ones. A check, listing or join moves to replicas, and a running encoding ends and resumes on them.

The tester of workers had also shown that a stage's only task was never raced: with `--reducers 1`, a reducer at 1% of a core stalled the job.

| Option for a task without an expected time | Outcome |
|---|---|
| Race it after the margin of 3 s, like any other | Chosen for its load. For its search, every long task of a healthy job would run twice |
| Move a resident search at growing intervals | Rejected: a healthy job would lose its open pivots each time |
| Time a ping | Rejected: it shows pauses, but no CPU quota |
| Time a fixed computation on the reducer and on an idle worker | Chosen, also for further backups. It finds a worker below about a tenth of the other's speed |

`shuffleToOneReducer` is still processed by one attempt at a time: the first that has the records goes on, and a slow one is interrupted before the next starts.

`AvoidedWorkerTest` and `StragglerTest.racesTheOnlyTaskOfAStage` test these. The tester's script completes 33 s after the fault, against 18 s for the whole job without it.

**Cost.** A thread for each driver, and a request to each of its workers every 5 s. While an only task has run for over 3 s beside an idle worker, both compute for 30 ms every 3 s.

**A tester of the fix** found that an only task never left its second reducer: the limit of one reducer was lifted only while the stage had had one. It is now lifted whenever it is one; see `movesASearchOfResidentRowsOffASlowReducer` with two slow workers.

**What remains.** A gathered table with one gatherer is not raced, and a slow reducer is missed if the worker that it is compared with is slow too. A driver stays on a slow disk, and so does the running encoding of a shared file. A narrow shuffle with one reducer is not raced.
