# The time left

## The estimate

There was no estimate before the third pivot, and none changed during the listing. With the bounded pass beside the pivots, the first pivot starts at 11 to 20% of a long job, so the estimate now starts there, from a usual cost of 6 µs of one thread
for each row and pivot. That figure weighs as much as four measured pivots. A timeout's decisions use only measured ones. We did not try the cost model's estimate, which is [within a factor of 6 to 60](cost-model.md#the-estimate).

The ratios of the estimate to the true time, from 20 to 95% of the job:

| Job | The earlier curve, measured | Fitted curve, replayed |
|---|---|---|
| 16 workers, 30 million rows, 184 s | 1.20 to 2.79 | 0.71 to 1.25 |
| The same with a slow worker | 1.21 to 3.19 | 0.64 to 1.55 |
| 18 million rows, 151 s | 1.27 to 3.08 | 0.73 to 1.41 |
| 4 million rows, 83 s | 0.44 to 2.24 | 0.39 to 0.97 |
| 32 machines, seed 9101, 290 s | About 1.4 to 2.6 | 0.76 to 1.22 |
| 200 machines, with 350 s of heavy values at the end; not fitted | About 0.4 to 2.3 | 0.24 to 1.13 |

The earlier curve put the costliest pivots in the middle. Now the first ones are, so the rest falls with the 1.25th power of the open pivots, of which 60% are needed, and 8% follow for the listing.
The replays use one status in 10 s and a weight of three pivots. **They are a fit to two schemas, and no new job has tested it.** Counting pivots cannot foresee heavy values; that needs a weight for each pivot from the sample.

## Timeouts

On 50,000 rows of 100 columns, `--max-lhs 3` took 17 to 21 s on cold workers, and `--timeout 25s` kept only level 2. The trace showed why.

| | Before | After |
|---|---|---|
| The main pass, at 5 or fewer of 79 pivots, gives way at | 11 s | 6 s |
| Sets that the single levels read | 710,000 | 12,000 to 135,000 |
| Level 2 is listed at | 15 s | 6.5 s |
| Level 3 | Never | 10 s |

A pass now gives way at once if it is hopeless, and single levels start from the cover of level 1, as `--max-lhs` does. After half of the pivots they keep the cover, since those pivots then spare more than their sets cost; that threshold is a guess.
The two changes were measured only together, and with the earlier curve and a factor of 4. With the fitted curve and a factor of 3, one run on four loaded cores kept level 3 too.

The guarantee is still not unconditional: a pass whose estimate fits, or that has at most 12 pivots, runs to 75% of the timeout, because the whole result is worth more.

### Checked as a user

`keymine profile --max-lhs L` was timed on four cores, and followed by a job with twice that time as its `--timeout`.

| Table | L | The timeout kept level L |
|---|---|---|
| `natural` 73019, a million rows | 2, 3, 4 | 3 of 3 |
| `uniprot`, 60 columns; 223 columns | 5; 3 | 1 of 1; 5 of 6 |
| `natural` 9102, a million rows, whose whole job takes 19 s | 2; 3; 4 | 4 of 5; **1 of 5**; 1 of 1 |

In the two misses whose traces we read, the estimate fitted, and the main pass ended 2 s before the timeout. The compaction and the listing did not fit the rest, and only level 1 was kept. Starting the low levels of that listing without their delay of 3 s
did not help, and was reverted; most of the runs of 9102 had it. The rule can hold only if the low levels get half of the time first, which would take the whole result from every job that needs over half of its timeout.
A cheaper step, not built, is to finish a bounded pass of a few levels before a pass is allowed to use the last quarter. The miss on 223 columns has no trace.

## A result that fits no disk

Ending a job early needs a lower bound on its result, which must never be wrong. Stochastic enumeration gives an unbiased estimate: it expands the trees of minimal hitting sets one level at a time, and keeps 128 nodes of each.
If the true count is within the limit, the product of the terms (1 + estimate / limit) / 2 reaches a billion with a probability of at most one in a billion, whatever the variance.
The limit is what the index of the result's blocks can describe. Unlike the disk's, it does not depend on the compression.

| Table | True left-hand sides | Single estimates | Estimates needed |
|---|---|---|---|
| 18 triples | 3.9e8 | 3.7e8 to 4.6e8 | Fits |
| 21 triples | 1.05e10 | 0.88e10 to 1.27e10 | 17 |
| 30 triples | 2.1e14 | 1.6e14 to 2.5e14 | 3; the job ends after about 3 s |
| `events`, 100,000 x 82 | Unknown | 2.7e12 to 8.1e12 | 6; about 8 s |

Our first version scanned in the job's pool, where each of 63 levels waited behind the enumeration's tasks: 12 s for an estimate on 63 sets. It now has one thread of its own, and starts after 100 µs for each set, so an ordinary listing never pays for it.

With a timeout, the two requirements conflict: to end early, and to keep what fits the time. The job then says in its steps that the result is too large, and lists single levels until the timeout.

**Left.** The candidates of an unfinished cover bound nothing, since one close pair of rows can refute millions. A wide table whose cover never finishes still needs `--timeout` or `--max-lhs`.
