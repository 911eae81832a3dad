# The engine under faults, skew and small heaps

The engine matched the reference on thousands of tables, but only without faults and with ample
memory. This entry records what injected faults and runs at the limits found. All figures are from one
32-core machine that was shared with other builds, so only the timed rows, on 8 reserved cores, compare.

## Faults

12 kinds of fault at 22 points, 264 cases, and 792 further seeds, gave no wrong result. What failed was
time and memory:

| Found by | Fault | Change |
|---|---|---|
| `uniprot-223 --timeout 30s`: ended after 69 s, levels 0-1 | An interrupt waited for running tasks, and one task compared pairs for a minute | Tasks poll their group: 32 s, levels 0-2 |
| Dropping every close request | A wave kept its share of the pool, up to 40%, until the job ended | Opening a wave releases the earlier ones |
| Leak check after a cancel | Checkpoints held unreclaimable memory for 15 minutes | The pool reclaims them |
| Leak check after a crash of the encoding's leader | Its dictionaries stayed for the 3-minute lease, longer than a job retries for memory | The lease is 30 s |
| Reading | A reducer that waited 3 minutes for another lost its rows, and two such losses failed the job | The driver renews leases during a wave |
| Reading | The fallback from a result too large dropped the levels that were already whole | They are kept |
| `explain` on 4.3 billion rows | Waves were sized by unmerged rows, and each scans the table | They are sized by merged rows |

The thread-leak check first used `HotSpotDiagnosticMXBean.dumpThreads`, which crashed JDK 25.0.3 with a
segmentation fault while virtual threads ran. It now compares the start and end events of a flight recording.

## Skew

Worker processes, every worker a reducer. The ratio is of bytes received over the whole job; a single
shuffle can be less even, because large buckets take turns among the workers.

| Table | Workers | Busiest / mean | Heavy splits | Job, seconds |
|---|---|---|---|---|
| `planted-1m`, no heavy value | 8 | 1.09 | 0 | 5.76, 5.65, 5.94 |
| `planted-1m`, 30% | 8 | 1.09 | 0 | 6.01, 5.97, 6.26 |
| `planted-1m`, 90% | 8 | 1.10 | 0 | 5.08, 5.85, 6.57 |
| `random-2m`, even | 8 | 1.01 | 0 | 5.77, 5.70 |
| `random-2m`, 30% in one column | 8 | 1.01 | 0 | 5.83, 5.17 |
| `random-1m`, 90% in one column | 16 | 1.02 | 0 | not timed |
| `random-1m`, 30% in all 14 columns | 16 | 1.01 | 22 | not timed |
| `random-1m`, Zipf | 16 | 1.02 | 9 | not timed |
| `random-500k`, 17 columns of 8 values | 16 | 1.01 | 8 | not timed |

Wrong guess: that one heavy column tests the splitting. It sorts first and is never a pivot, so only
tables that are skewed in every column reach that code.

## Memory

With `-XX:+ExitOnOutOfMemoryError`. Every result was exact, and no run retried.

| Table | Workers x heap | Pool of each | Encoded / all pools | Largest RSS | Job | CPU a row |
|---|---|---|---|---|---|---|
| `planted-500k` | 4 x 44 MiB | 18 MB | 0.6 | 109 MB | 3.6 s | 23.1 us |
| `planted-5m` | 4 x 44 MiB | 18 MB | 6.9 | 109 MB | 33.9 s | 23.9 us |
| `lineitem-1`, wide shuffles | 2 x 40 MiB | 15 MB | 4.1 | 106 MB | 55.7 s | 22.3 us |
| `random-20m`, 16 columns of 8 values | 4 x 40 MiB | 15 MB | not measured | not measured | 105 s | 22.3 us |

Each wave scans the route's columns again, so the cost of sending grows with the square of the table once
it takes many waves: the last run spent 94 of its 105 s sending 325 later waves. Spilling the
partitioned records once would remove that, at the price of disk writes in every large shuffle.

One gzip shard of 4,300,000,001 rows and two columns, whose last row alone breaks both dependencies, was
profiled exactly in 159 s, and `explain` named that row, number 4,300,000,001, as its witness.

## Searches that cannot finish

| Input | Heap | Outcome |
|---|---|---|
| One shard of `planted-2m`, `--timeout 30s` | 1 GiB | `timeout` after 33 s with levels 0-3; on an overloaded machine, 36 s and levels 0-2 |
| The same without a timeout | 1 GiB | Stopped by hand after 20 minutes. It had fallen back to single levels and reached level 3, with at most 407 MB live |
| `uniprot-223` without a timeout | 1 GiB | Stopped by hand after 20 minutes at pivot 102 of 190, with at most 238 MB live |
| The same | 96 MiB | `result_too_large` after 268 s with levels 0-3 |
| One shard of `planted-2m` without a timeout, 18 threads | 128 MiB | `OutOfMemoryError` after 184 s, at pivot 25 of 58 |
| 100 random rows of 60 columns | 256 MiB | `result_too_large` after 206 s with levels 0-5 |
| The same on 2 workers | 128 MiB each | `result_too_large` after 60 s with levels 0-5 |
| 60 random rows of 150 columns | 256 MiB | `result_too_large` after 189 s with levels 0-4 |

Without a timeout only memory ends a search, and filling it can take hours. The `OutOfMemoryError` had
[two causes](validation-memory.md), which are fixed.
