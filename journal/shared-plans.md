# Shared plans and screens

## Problem

With [the first kernel](region-search.md), 640 million rows of `natural` seed 2027 were heading for two hours on 32 machines. Thirty minutes leave about 230 µs of one core for each row.

On 2 million rows, that kernel took 265 µs a row for 9,100 operations, or 29 ns each. A node held up to a million rows, so nearly every access missed the cache. On the cluster, each
batch of rows also repeated all plans below it, over sets of which most were useless to the region.

What one core does, in ns for a pair of 11-word records. The ranges are three JVM settings on a loaded 32-core VM, whose load also varied.

| Loop | 100 rows | 3,000 rows | 100,000 rows |
|---|---|---|---|
| Comparison, one pass for each 64 bytes | 5.0-10.5 | 8.6-16 | 51-90 |
| Comparison, one pass | 2.4-4.6 | 5.1-8.6 | 22-54 |
| Table lookup on one word | 1.0-2.0 | | |
| Counting the differing fields of one word, 8 lanes | 0.08-0.20 | | |

## Design

[The architecture](../docs/architecture.md#regions) describes it. A node's branches now follow the table's column order, which lets a pair find its child with two bit operations.
That changed the work by under 5% on seven tables, and raised it by 70% on `store_sales_wide`.

Seed 2027, 2 million rows, in the order of the changes. Times are single runs at a load of 40 to 120, and vary by 20%; the first kernel ran on a quieter machine.

| Kernel | Splits | Compared pairs | Screened pairs | CPU seconds of the kernel |
|---|---|---|---|---|
| The first | 18.2 billion together | | | 530 |
| One group at a time down a kept tree | 4.5 billion | 18.0 billion | | 500 |
| Screens | 3.0 billion | 5.8 billion | 46 billion | 375 |
| One pass for two blocks, a vector count before the table, flat lists of pending pairs | About the same | | | 300 |
| Plans kept from 1/32 of a list instead of 1/8; tasks without redundant sets | | | | 230 |

We had expected the cache to give five times. It gave almost nothing by itself: a step down the tree is 45 instructions with its bounds checks, and took 6 ns. Most work was in nodes with 3 to 7
branches of about 3 bits each, whose agreement rates add up to nearly 1, so that splitting hardly lowers the number of pairs. That led to the screens.

Of the sets that contain a pivot, few are maximal within its region's columns: about half for the first 15 pivots, 6 to 20% for the expensive ones, and 0.1 to 2% for the last 12 (500,000 rows).

## What did not help

These ran on 4 million rows of single pivots of a table of 64 million, with the cover of most of its rows. Smaller tables mislead: their candidates are 12 bits shorter.

| Option | Result |
|---|---|
| **Screens by weight** (3230b892): 32 columns in bit planes; a pair passes if its agreeing columns outweigh a threshold that a search has shown safe | 6.8 against 6.3 µs a row on a 15-bit pivot, and 15.9 against 16.4 on a 10-bit one. We had estimated 3 to 5 times. The accidental candidates are heavy enough, but real and nearly true dependencies are light, and they multiply: even with eight exceptions, 30 to 90% of the pairs passed at many nodes. |
| **Screens that assume a group's own dependencies** (71e76869), verified once and inherited | 13.7-14.2 against 14.5 µs where a column determined two others within the pivot; 8 to 15% slower on two other pivots, and more work on `sensors` and `inventory_wide` |
| Tables of 16 columns instead of 14 | 10% faster in one run, 12% slower in another |
| Weighted instead of plain counts before the table | 10% of the pairs reach the table instead of 18%, and 1.1% pass it. Not built |
| The root's column order from its agree sets | Within 3% |
| Pairing groups up to 4, 1.5 or 0.7 pairs for each split | 20.5, 18.2 and 17.3 µs on the 10-bit pivot; 6.9, 6.7 and 7.1 on the other; `sensors` prefers more. Kept: 2 |

On 32 quiet cores (three runs each), six pivots at once instead of two took seed 3 at 100,000 rows from 13.9 s (13.3-14.0) to 11.3 (11.1-11.4), and left `dense` at 6.5 to 6.7 s.
Huge pages gave another 12 to 17% there, but had cost up to 35% [on other hosts](one-process-speed.md), so `profile` does without them.

## Regressions that it caused

| Symptom | Cause | Fix |
|---|---|---|
| `--max-lhs 6` on 100,000 rows: 269 CPU seconds against 59 | Under a level limit, plans are costly and not kept, and each list of 2,048 pairs repeated them | Such pairs wait as long as memory allows: 82 |
| A pool of 49 MB refused reservations | A round took up to 24% of it, and three must fit into 40% | 12.5% |
| Every replaced tree stayed reachable | A node's reference to its parent in an older tree | A weak reference |
| Jobs of 1 to 2 s on 4 cores took 15% longer | We had started compiling the vector kernels before every search | Only with 8 threads and a large table, or after 30 million operations |

## On 32 machines

[Seed 6101](../docs/performance.md#the-main-job) took 8,400 operations and 140 µs of CPU time a row, with 102 wide shuffles. Cores were 85 to 99% busy on the expensive pivots, and 75 to 85% on the last ones.
Seed 2027, which we tuned on, has not been completed at that size: at 160 million rows, 19 of its 34 pivots took 335 s.

The time estimate assumed that 40% of the time is spread evenly, and that the rest peaks at three quarters of the pivots. From a third of the job on, it gave 1.6 to 3.2 times the remaining time for most of both runs,
and too little at the end. It now assumes 50% and a peak at 55%. That is fitted to those runs, and untested on others. Pivots also finish in bursts, since each waits for the earlier ones; counting finished waves would be steadier.

## On small tables

The second kernel is built for large groups. On 8 cores, `dense` and `tpch_wide` went from 0.93 and 1.07 times the speed of 0.2.0 to 1.18 and 1.43, but `sensors` from 1.94 to 1.69, and
`store_sales_wide` from 6.5 to 8.6 s. Those are separate benchmarks, in the second of which 0.2.0 was 7 to 26% slower too. The two kernels were not timed alternately on these tables.
