# H32: jobs a little below the column limit ended a worker

**Found by** an independent tester of the core; the fix of H19 was incomplete. Release 0.3.0 loses the worker sooner.

**Symptom.** Four workers of 256 MB each have four tables of 800 files of 60 columns, which is below the limit. The first job finishes. The second ends its driver's worker with an `OutOfMemoryError`,
whether the jobs run in turn or at once (5 of 5 runs). The same rows in 80 files pass. No answer is wrong.

## Causes and fixes

The causes come from class histograms. The limit itself is unchanged.

| Cause | Fix |
|---|---|
| A step ran on all of a worker's shards at once: 46,680 column plans with their lookups, and 4,623 threads, all outside the pool | `StepRunner` has at most 1/32 of a worker's limit in flight |
| Each staged column kept two sealed tables with their locks, about 600 bytes | They are freed after the scan |
| Each encoded column kept its request's copy of the header | The shards of a run share one |
| A table took its whole first batch although the table budget was exhausted, and a small file is one batch. With 600 rows in each file, the tables filled the pool, and the job only retried | Beyond the budget, a table takes 768 bytes. A refused batch and spare capacity are freed after the scan |
| The staged columns reserved at most a quarter of the pool, so blocks could take the heap that they used | They reserve up to half. Other reservations can reclaim the second quarter |

By the code, concurrent runs also each pinned a part of their shards and then failed, and the retries end after two minutes. A run above 1/16 of a worker's limit now reserves its columns first (`ReserveColumns`),
in the order of the worker ids, and waits for room.

## Measurements

Workers of 256 MB, whose old generation is 205 MiB, and files of 60 columns. The live heap is the largest total of the class histograms of any worker, the drivers' included, taken about every 2 s.
Each row is one run on a loaded machine, and all its jobs finished. Jobs on 1,020 files were submitted together.

| Build | Workers | Tables | Files on each worker | Rows in a file | Live heap, MiB |
|---|---|---|---|---|---|
| Before | 4 | 3 | 800 | 5 | at least 219 |
| Before | 1 | 2 | 1,000 | 50 | 202 |
| After | 4 | 4 | 800 | 50 | 162 |
| After | 4 | 2 | 1,020 | 50 | 156 |
| After | 8 | 2 | 1,020 | 50 | 166 |
| After | 1 | 2 | 1,020 | 600 | 192 |
| After | 1 | 2 | 1,020 | 201, of random words | 192 |

## Failed attempts

1. Everything but the last two rows of the fixes. Files of 50 rows passed at 180 MiB. Files of 600 rows reached 211 MiB, and their jobs retried with a full pool.
2. Half of the pool without reclaiming, and tables that kept the start of a refused batch. Files of 600 rows passed, but the dictionaries of the random words did not fit the pool.

## Tests

`ConcurrentSmallFilesTest`, with its workload unchanged, and `StagingMemoryTest.boundsTheTablesOfSingleBatchShards` fail without the fix.

## Cost

- A run that reserves takes one more round trip to all of its workers, and then one to each such worker, in turn. It waits for other runs without a timeout of its own, and regardless of priority.
- Near the limit, a job still waits until earlier tables' columns have been idle for a minute: the fourth table of 800 files took 54 s, the third 8 s.
  If running jobs keep those columns in use, each attempt now takes 70 s, so by the retry policy the job ends with `out_of_memory` after about ten minutes instead of two.
- Beyond the table budget, more columns of small files are staged as templates or raw values. On four workers with 500 files of random words each, a job took 10-13 s, against 9-13 s before (three runs each). Large tables were not timed.

**Still outside the pool.** The index of the encoded columns, at about 300 bytes each, while no shards are staged.

## Two regressions of the fix

A second independent tester found both, without any fault. L is a worker's column limit.

| Symptom | Cause | Fix | The tester's script, one run |
|---|---|---|---|
| The job on a table of 1.5 L that had grown by 0.8 L failed with `limit_exceeded`, if other tables had been profiled since its snapshot | The run reserved before it was activated, so it evicted the columns that it reused | It activates all of its workers first | Complete in 4.3 s |
| A job of 0.1 L that fitted timed out behind two jobs of 0.85 L that did not | A waiting run held its reservation, on that worker and on the earlier ones | `ReserveColumns` does not wait. After a refusal, the run releases all of its reservations and tries again in 200 ms | Complete in 0.7 s |

Both tests of `ColumnReservationTest` fail without these fixes.

## Objects of files and shards

The same tester exhausted a heap of 256 MB below the limit, in two ways:

- Two tables of 1,000 files of 60 columns and 300 rows of 16-letter words. The second fails; before the fix, the first did. With 64 MB, three tables of 0.4 L suffice.
  The expected failure of commit 1b6b2746 was withdrawn. Under load it failed 6 of 6 times, but only 3 with the expected error: once the worker was down, and twice the test timed out.
  A histogram has 20,414 cache files for 60,000 encoded columns, and the limit did not count files.
- Two tables of 20,000 files of 3 columns. The limit did not count the stores, maps and schema of each shard. The comparison with the build before the fix was inconclusive.

**Failed attempt.** Each staged shard and each encoded file counted as at least 10 columns, and staged columns reserved three times their size and evicted blocks for it.
The narrow files were then refused. The second table of text stayed at 170 MiB, and its job completed in 102 s (one run), but a worker of 64 MB still stopped answering.
By the code, a resumed run's own files of few columns could also have filled the limit, so the change was dropped.

**Second attempt.** The causes come from class histograms and one heap dump.

| Cause | Fix |
|---|---|
| An encoded file kept about 1.8 KB, and a staged shard with its encoder about 4 KB. Nothing counted them | `StagingArea` estimates their heap, and checks a bound before each scan of a run and each step. It evicts what is unused, or the job retries. A shard counts as at least three columns |
| Blocks filled the pool beside those objects | Blocks leave room for what `ColumnBudget` has not reserved |
| Each staged shard kept a schema, and each file two hash tables and a deque of default size | Shards share the schema, and the collections are compact |
| A resumed run passed over all of its files for each shard, and an eviction for each file. Each took about two minutes | One pass for each activation, and one for each 1/64 of a limit |

Each row is one run on four loaded cores. The live heap is the largest histogram of one worker, taken every 4-8 s; on 256 MB, about 10 MiB of it is the collector's filler.
After the fix, a small job was submitted every few seconds beside them. All of those completed, the slowest in 29 s.

| Heap | Tables | Before | After |
|---|---|---|---|
| 256 MB | 1,000 files of text | 211 MiB with two tables | Three complete in 46-55 s each; 188 MiB |
| 256 MB | 20,000 files of 3 columns | `OutOfMemoryError` on the second; 223 MiB | Three complete in 28-46 s each; 204 MiB |
| 3 x 64 MB | 400 files of 16 text columns on each | The tester's `OutOfMemoryError` with three tables | Five complete; 51 MiB |
| 64 MB | 5,000 files of 3 columns | `OutOfMemoryError`, also for a small snapshot | No such error, but the job was still retrying after 140 s |

The tester's fuzzer, which had ended workers of 64 MB in 2 of 2 runs, ran once with 16 exact results and no such error.
A first version only gave blocks a share of what the objects left. Tables and dictionaries then still exhausted 64 MB, in 3 of 3 runs.

**Tests.** `StagingMemoryTest.leavesRoomForTheIndexOfEncodedColumnsBesideBlocks` fails without the fix. `ManyNarrowFilesTest` has the tester's narrow tables; with that fix reverted, its second table timed out after 900 s, and the 30,000 files were not refused (one run).

**Cost.** The limit for files of one or two columns is that for three. Near the bound, blocks spill earlier, and a job repeats its run until earlier tables have been idle for a minute.

## What that left open

The objects were bounded, but reservations could still fill the whole pool beside them. On 128 MB, one table of 500 files of 60 columns and 900 rows of words has a file for each column.
With its dictionaries it caused one `OutOfMemoryError`; the worker stayed up, and the job completed in 184 s (one run).
`StagingMemoryTest.leavesRoomForTheIndexOfEncodedColumnsBesideReservations` was the expected failure. By the estimates, reserving all objects would refuse tables that complete, so it was not tried.

## A regression of that bound

The next tester kept a snapshot of 3,000 files each night, on a worker of 64 MB. The twelfth job ended `out_of_memory`; before the bound, the worker exited at the nineteenth.
The links of the older snapshots filled the bound, and only whole idle files could be evicted, which the newest snapshot had all adopted.

The cache now also records when each snapshot was used, and drops the oldest idle ones. `IdleExpiryTest.dropsTheLinksOfIdleSnapshotsToAFileInUse` fails without that, and the tester's script completes all nights.
A job on a dropped snapshot encodes it again.

## Third attempt

Testers also found that 4,400 files of 3 columns on 64 MB retried for 274 s, and that jobs on dropped snapshots could cause an `OutOfMemoryError`. Heap dumps and the code gave the causes.

| Cause | Fix |
|---|---|
| A run kept the result of each step of each shard (8 MB on the text of 500 files), and its deleted scratch stores (9 MB) | It frees both. `EncodeColumns` tells a worker which steps are finished |
| A run kept the staged and the encoded form of every column | Above half of the bound, it releases each stored column, and a shard with its last one. Empty tables share one buffer |
| A run that alone exceeded the bound retried | It fails with `limit_exceeded` if it has over 15/16 of the bound |
| Reservations could fill the pool beside the objects | Caches fit the pool together with the objects. Jobs may exceed it by a quarter, and then evict idle objects or are refused |

**Failed attempt.** With only those fixes, the testers' cases passed, but two neighbouring ones on 64 MB did not:

| Symptom | Cause | Fix |
|---|---|---|
| The second table of 255 text files ended the worker | 16 concurrent scans had 13 MB of buffers | `ScanLimiter` |
| The worker stalled in collections after 18 snapshots of unchanged files | Only scans and steps checked the bound | An adoption evicts too, and is refused above 17/16 of the bound |

Each row is one run on three loaded cores. None had an `OutOfMemoryError` after the fix. The heap is the highest after any full collection, with the collector's filler.
Beside the first five rows, a small job was submitted every 4 s. All of those completed, the slowest in 7 s.

| Heap | Tables | Before | After |
|---|---|---|---|
| 128 MB | 500 files of 60 columns and 900 rows of words | `OutOfMemoryError`, complete in 142 s; 109 MiB | Complete in 81 s; 96 MiB |
| 64 MB | Two of 255 such files | Not run | Complete in 29 and 97 s; 52 MiB |
| 64 MB | Two of 4,400 files of 3 columns | The first only retried; 53 MiB | Complete in 11 and 50 s; 47 MiB |
| 6 x 64 MB | 4,400 such files on each, without the last two fixes | Not run | Complete in 26 s; 52 MiB |
| 64 MB | Two of 4,400 files of 3 columns and 40 rows of words, without the last two fixes | Not run | Refused in 28 and 21 s; 53 MiB |
| 64 MB | 20 nights of 3,000 files, and four of them again | Complete; 54 MiB | Complete; 50 MiB |
| 64 MB | 24 snapshots of 3,000 unchanged files, and then two files of 15 MB | Not run | Complete; 54 MiB |

**The margin on 64 MB is small.** The two failures above began at 55-56 MiB. The bounds are estimates, and omit the buffers of scans and the lists of shards that drivers and controllers keep.

**Tests.** All five scenarios of `HeapLimitTest` fail without these fixes. The expected failure passes unchanged, but it covers only the reservations of caches.
`RunRetentionTest` covers the freed step results and scratch stores, and `ScanLimiterTest` how jobs share the scans. Each of the three tests fails without its part of the fix.

**Cost.**

- Above half of the bound, a run after a fault may have to scan released shards again.
- A large reservation can evict idle encoded files, or be refused beside those in use.
- Workers below 256 MB scan fewer files at once: three on 64 MB.
- A snapshot whose adoption was refused is encoded again, which the column limit may refuse.
- A job that does not fit beside the files of earlier jobs still retries until those have been idle for a minute. On 64 MB, four tables of 12 text files took 62-67 s after one of 240.

## The remainder on 64 MB

Three workers of 64 MB ran pairs of jobs on 630 replicated Parquet files of 40 typed columns, under kills, wiped caches and pauses. In 13 rounds, two heap dumps were written for an `OutOfMemoryError`.
No worker was seen to exit. The jobs of the first such round ended; the second was the last round, and was stopped with one job running.

| Failed allocation | Reachable | Cache index and blocks | Also on the heap |
|---|---|---|---|
| A growing dictionary table | 50 MiB | 20 MiB | Staged shards, the requests of a step, and a driver's sample |
| A column of the driver's sample | 53 MiB | 33 MiB, in 10,677 files | The driver's measurement of that sample |

The suspected buffers of the Parquet reader were not among the large objects of either dump, and the estimate of the index was about right. The bound of 30 MiB and the 16 MiB of an idle worker leave about 5 MiB of the old generation.
A driver's search and the requests in flight can take more, and no bound includes them.

**Not fixed.** A lower bound would refuse tables that complete today. There is no expected failure, since the error depends on the timing of faults and collections.
