# Small tables on a large cluster

[Architecture](../docs/architecture.md#small-tables) has the rules. This follows [small-jobs](small-jobs.md) and [many-workers](many-workers.md).

## Problem

Beside the nightly job, 50 analysts' jobs had a p95 of 28.5 s on 32 machines and of 21.8 s on 200; the target is 10 s. On 1,000 worker processes, a job of 10 million rows took 507 s.

The traces of the 200 machines, and a model with 32 workers in one process that counts the requests between them, showed what the jobs waited for:

| Suspect | Finding |
|---|---|
| Queue slots | No. Every driver started within a second |
| Memory of the nightly job | No refusal in the logs that we read |
| Steps on all holders | Yes. Each took 0.2 to 0.5 s, and a comparison of fingerprints up to 1.5 s. A table of 50,000 rows spent 2 s in `seed`, since it was sampled on 200 holders before it moved to one |
| Messages | Yes. A table of 332,000 rows, which was just under the limit of 12 MiB for that move, took 1,000 requests. One of 432,000 rows took 28,000 |
| Compute threads | Yes. At weights of 4 against 32, a job on one worker had a ninth of it. The saved credit only lifted the limit of a sixth, and gave no precedence. The owner of a dictionary had 150 requests waiting for half a second |

## Gathering

| Option | Outcome |
|---|---|
| Raise the limit of the move to one worker | Rejected: 5 million rows take 56 CPU seconds, and it does nothing for 1,000 small workers |
| A hash shuffle to several workers that keep their records | Rejected: it has a message for each pair of a holder and a gatherer, and the rows lose their positions, which the samples, the next night and the scopes need |
| The copies of segments of a long job | Rejected: a file for each segment, of which 200 shards have 1,024 |
| Copy whole splits into memory, under their own ids | Built. It takes one request for each holder, and precedes the sample. It replaced the move to one worker, and the pool of eight reducers for small tables |

The model's requests, and the time in which at least one was on its way, in multiples of a delay of 30 ms. They are single runs, before the later changes below.

| Analysts' table | Requests, before | After | Delays, before | After |
|---|---|---|---|---|
| 50,000 x 11 | 594 | 376 | 19 | 11 |
| 432,000 x 28 | 28,036 | 2,636 | 197 | 40 |
| 506,000 x 30 | 29,633 | 2,884 | 180 | 19 |
| 978,000 x 24 | 42,143 | 3,699 | 212 | 268 |
| 1.4 million x 11 | 8,604 | 788 | 57 | 14 |
| 5 million x 26 | 111,917 | 13,301 | 407 | 460 |

The delays did not fall where there were several gatherers: with few holders, a shuffle was cut into many small tasks, of three round trips each. Tasks now have at least 4 MiB, unless each reducer has only one.

**Gathered splits were first charged to their job.** The enumeration reserves up to 80% of a pool, and was then refused 217 times on a pool of 31 MiB. They are now the last cache to be dropped.

## The burst

While the others have credit, a guaranteed account ranks as if it had used 1.25 s more for each thread. The credit is limited to 10 s a thread instead of 1 s, and expires, so that yesterday's job does not pay with today's time.
Letting the others go first whenever they have credit is simpler, but one long job would then always spend it all, whatever its priority.

Eight workers of 4 pinned cores on one idle machine, with a `natural` nightly job of 16 million rows. 15 of the analysts' tables and `skewed_columns.py` arrived after 25 s. These are single runs with equal checksums.
The second build has the gathering, the burst and the real rules beside the search, which were not timed apart. Only the burst and the rules apply to the largest table, which 8 workers do not gather.

| Build | Median | 752,000 rows | Skewed | 5 million rows | Nightly job |
|---|---|---|---|---|---|
| 72a864fa | 4.2 s | 19.5 s | 20.2 s | 38.2 s | 112.5 s |
| fb10298a | 3.5 s | 4.4 s | 8.4 s | 11.6 s | 84.7 s |

The first run's host was busier, so the nightly job's figures show only that it lost nothing visible.

On 32 machines, 40bbd7b6 then had a p50 of 4.7 s and a p95 of 14.6 s. The three slowest tables had 1 to 5 million rows on 2 to 6 gatherers, whose tasks loaded as long as they ran.
Tables that need several gatherers now get up to three times as many. That has not been measured on a cluster. Each job also spends 2 s in its encoding, on all holders.

## More reducers were more work

`skewed_columns.py` with 200,000 rows, in the model with 32 workers of one thread:

| Variant | CPU time | Requests | Reported sets |
|---|---|---|---|
| One worker | 18 s | 0 | 7,700 |
| `--reducers 32` | 229 s | 123,000 | 342,000 |
| A reducer for each MiB of a region, and twice the cells at once | 144 s | 48,000 | 308,000 |
| The same with a limit of heavy values that is three times as high | 146 s | 35,000 | 293,000 |
| The third row without `--reducers`, and so gathered | 30 s | 3,400 | 42,000 |

**We had blamed the cells.** Fewer cells gained nothing. The witnesses are searched among each holder's own rows, and the close pairs of this table lie in different shards, so the regions started on a poor cover.
Gathering fixes that. `--reducers` still turns it off, since the tests need small tables on many holders.

## A thousand workers

The first measurement, with heaps of 36 MB, spent 65 s in `encode`, and was still in `seed` after 150 s. In a profile of the encoding, no method had over 4%: each of the 1,000 JVMs spends 1 to 2 CPU seconds on warming up for its 10,000 rows.
After the encoding, the cost was messages. The model with 250 workers and 2.5 million planted rows:

| Variant | Requests | Of those, for fingerprints |
|---|---|---|
| Pools of 13 MiB, not gathered, and a smaller driver | 1,681,000 | 1,390,000 |
| Pools of 31 MiB, 46 gatherers | 200,000 | 107,000 |
| 31 gatherers, and only as many reducers as leave 16,384 records in a slice | 109,000 | 20,000 |

Two more causes showed there:

- A JVM without C2 spent 7 CPU seconds on trials of the vector kernel, which it cannot win. It now keeps the scalar one.
- 250 workers enumerated the result of a `natural` table. For their replies to fit the driver, the regions shrank to 31,000 items, and the job ended `out_of_memory` on pools of 31 MiB. The regions now keep their size, and small pools use 40 workers. That completed on pools of 50 MiB.

Build 5e173a54 then ran on [1,000 processes](../docs/performance.md#many-workers). The planted table took 150 s against a target of 120 s: 73 s in `encode`, 50 s in `seed`, 14 s in `search` and 12 s in `rank`.
It counted 2 retries and 999 gatherers, which suggests three gatherings on 333 workers. The cause of the retries was not recorded.

The natural table took 70 s on equal heaps of 250 MB. Of the workers' 1,638 CPU seconds, the JIT compilers took 737, and the compute threads 108.
Heaps of 95 MB were tried first, on six workers that shared four loaded cores. All levels did not fit their memory, so the job went level by level, and had levels 0 to 5 when it was stopped after 1,392 CPU seconds.

## Ten times the rows for each GB

The target of 1.5 times is missed, and nothing was changed for it. These are single runs of `natural` seed 9104 in the model, on a heavily loaded machine.

| Rows, workers | Pool | Outcome |
|---|---|---|
| 4 million, 1 | 1,550 MiB | 420 CPU seconds; the 17 pivots ended after 100 s |
| | 156 MiB | Stopped at 13 pivots after 224 s |
| 4 million, 2 | 78 MiB | Stopped at 9 of 18 pivots after 730 CPU seconds |
| 1 million, 1 | 600 MiB | 179 CPU seconds |
| | 60 MiB | Stopped after 420 s, against 137 s |
| | 60 MiB, with 1/12 of it for a round's plans instead of 1/48 | 494 CPU seconds, in 398 s, of which the enumeration took 231 s instead of 75 s |

**We had expected spilled rows to be the cost.** In the profile of the third run, packing and reading codes had under 10%. Planning had 28%, and the selection of agree sets 15%. A round's tree of plans gets 1/48 of the pool,
which is 1.6 MB there, and is replaced when it exceeds that. Rounds were also refused their memory beside the sets of three regions. And a cover whose index does not fit is enumerated from disk.
So the agree sets set the cost, and they grow far more slowly than the rows: a table of full size may suffer less. Next: let a round's plans borrow free memory, and run fewer regions at once when their sets fill the pool.
Runs with one and two regions at once were made, but the machine's load made them unusable.

On [an idle machine with 16 million rows](../docs/performance.md#small-heaps), a quarter of the heap cost 1.3 times the time. A tenth finished within neither timeout, before or after the eviction of idle sets and plans (bf94e6cc).
The workers had used 3,239 and 2,014 CPU seconds by then, against about 1,000 for a whole job with the full heap. Their progress was not recorded.

## Narrow shuffles stay in waves

They were to become stages, and did not, by reasoning only:

- A stage has one pull of fixed records. The 1 to 2 bytes a row come from a second pull, whose selection depends on the first, into lists that are sorted and coded for each partition.
- A stage's holder packs all its rows before any task. Sorted, distinct partitions of a table that exceeds the memory would need an external sort. A wave scans the rows again instead.

Their fault was that one refusal halved the waves of all workers for the rest of a shuffle. A worker now divides its own share, and spills what it keeps. `NarrowMemoryPressureTest` leaves one worker 4.3 MiB for a sort of 300,000 rows, and the job needs no retry.
The barriers remain; up to nine waves hide them.
