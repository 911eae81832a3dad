# The low levels from a list of candidates

## Problem

Levels 0 to 4 of 640 million rows of `natural` seed 2027 took 476 s on 32 machines, against 293 s at c6bb435 and a target of 150 s. The search by regions
shuffled whole rows for 18 pivots, and a level limit kept it from dropping the pairs of earlier branches. Yet those levels have only 30,000 to 70,000
left-hand sides, which the driver lists in under a second. [The architecture](../docs/architecture.md#bounded-passes) describes the design.

The roofline is the shuffle. With 20 million rows on each machine of 4 cores, one byte of every row takes 0.10 s alone, and took 0.16 s beside the reducers' work.
A band of 100 s thus has about 600 bytes a row.

## One process

CPU seconds of the search phase, single runs on a loaded machine, with equal checksums. They vary by about 15%.

| Table, `--max-lhs` | Regions with a level limit | The list |
|---|---|---|
| `natural` 2027, 4 million rows, 4 | 255 | 112 |
| `natural` 1, 100,000 rows, 5 | 44 | 31 |
| `inventory_wide`, 5 | 71 | 15 |
| `tpch_wide`, 5 | 28 | 26 |
| `sensors`, 4 | 25 | 24 |

We first concluded that the list never loses. With `--max-lhs 7`, seed 1 has millions of candidates, and it timed out after 60 s against 16. Regions now take a band with over two candidates a row.
 Against c6bb435, whole process, three alternating runs on 4 cores without the AOT cache:

| `--max-lhs 5` | Seconds | c6bb435 |
|---|---|---|
| `inventory_wide` | 10.8 (9.5-13.4) | 19.7 (17.0-20.0) |
| `tpch_wide` | 9.8 (9.7-10.4) | 12.3 (11.7-13.1) |

| Kernel option | Result | Kept |
|---|---|---|
| Grouping without branches: the last writer of a slot leads its key | 6.5 ns a row for mostly single keys; we expected 2. We suspect that the host turns speculative store bypass off. | No |
| The same, with bit masks instead of dependent stores | 5.0 ns | No |
| Linear probing with 8 to 16 slots a row | 3.1 ns; with many equal keys all three take 10 to 15 | Yes |
| All pairs of groups up to a quarter, half, once and twice the children of a node | 45, 46, 47 and 59 CPU seconds, means of two runs | Once |

## A cluster

Eight machines with a quarter of the 640 million rows, single runs. With 16 times fewer pairs, that table has more accidental items than the whole one: 396,861 dependencies against 240,686.

| Version | Pilots | Routes | After them | Outcome |
|---|---|---|---|---|
| First | 14 s | 180 s | Over 45 s | Stopped after 269 s |
| Selective routes, sampled frequent values, exact blame in trials | 28 s | 138 s | 70 s | 270 s from `snapshot create`, 1,120 bytes a row |

The deviant rows, the faster grouping and smaller pilots came after these runs. With them, four worker processes on 16 million rows of that table gave the checksum of c6bb435.
On 32 machines, 640 million rows of another `natural` schema then had level 4 after 147 s of the job, which excludes the snapshot. Its band took 102 s for 10 routes of 398 bytes in all, in
one run. Seed 2027 needs about twice those bytes, and was not run again.

**Routes.** The first weights counted any column of 10 bits as selective enough. A date and a product subcategory then took a third of the candidates, with 75 operations a
row against 27. Most pairs of the latter are in a few values that the pilot's buckets missed. Both routes overflowed their reports, and were shuffled twice.
The projection of 2 to 6 routes for 90% of the candidates was wrong: this table needs 10 for that, and 16 for all, because it has 16 columns of over 13 bits.

**Projections.** The sum over those 16 routes, in bytes a row:

| Records | Bytes |
|---|---|
| Whole rows, less what the route determines | 1,466 |
| The columns of the candidates, with a basis of each RHS | 1,118 |
| Trials that start with each LHS column at its selectivity and a bit | 904 |
| Trials that start at the selectivity, without the columns of under 4 bits; kept | 841 |
| The same, two bits lower; or without the columns of under 7 bits | 836; 827 |
| As kept, if a suspect cost an eighth | 769 |

The last row is why suspects still go through the driver: a direct path from reducers to senders would save 9%. About 30 bytes of every route are columns of medium selectivity and
exact right-hand sides, so only fewer routes would gain much more.

The first trials only counted each candidate's suspects, and the planner guessed which column lacked bits. By the sum of the counts it made nearly all columns exact. By their mean it
did not converge, and three routes of a local run were shuffled twice. A trial has whole rows, so it now reports at which bit each sampled pair differs.

**Nearly true rules.** The 70 s after the routes went into about 300 candidates that extend rules such as `member_name, household -> member_id`. A few rows violate those, in a group of 30% of
the table. No pilot contains those rows, so narrow checks refuted the candidates a level at a time. Bytes a row in one process, on 4 million rows with a heap that forces routes:

| Seed | Routes only for the values with a conflict (134c8f01) | Deviant rows for rules | And for heavy values |
|---|---|---|---|
| 1 | 1,068 | 798 | |
| 2 | 1,329 | 1,188 | |
| 3 | 691 | 555 | 439 |

Rules with a rare RHS pass the sample, and used up the attempts; they are now skipped. Weighing routes by selectivity up to 24 bits, whatever the rows, raised seed 1 from 798 to 923.

## What is left

- The last pilot leaves the list as it would be for an eighth of the rows, about 1.5 times too long. Most candidates of the last routes are false.
- Structural right-hand sides, such as computed amounts, cost up to 15 bytes in some routes, although a few verified rules would imply them.
- Each wave scans the route's column again. Selecting rows took 12% of a worker's samples, and the reducers 33%.
- On 32 machines, the mean reducer worked about half as long as the slowest, and a shuffle of suspects took up to 15 s beside large waves.
- A new driver keeps the cover, but repeats all routes. A band reports no progress, and no time estimate.
