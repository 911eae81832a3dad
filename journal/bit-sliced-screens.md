# Screens on bit planes

## Problem

`natural` seed 73019 took 1,603 CPU seconds up to its last enumeration, on 1 million rows and 4 threads with AVX-512. That is 35,600 operations a row; seeds 9101 and 9102 have 1,600 and 2,200.
It has about 30 nearly independent columns of 2 to 5 bits. We had expected the loops over rows to dominate. They had 30% of the samples, and work on agree sets had 50%: selecting each node's
sets, planning it, and building the tables of thousands of small screens.

The tree hardly paid. A row of the 6-bit pivot `scan_position` has 7,800 pairs, and its search took 4,100 operations. The agreement rates of a node's 20 branches add up to nearly 1, so a level
of splits leaves most pairs. Screens of 14 columns applied only three or four levels down.

## Models

These used the final cover and 400,000 random pairs of a region.

**A wider table has a cliff.** Columns outside the table are taken to agree. The share of the pairs that pass, by the columns of the table, with the five nearly true rules of the seed taken to hold:

| Region | 14 | 18 | 22 | 24 |
|---|---|---|---|---|
| 73019, `scan_position` (42 columns) | 81% | 75% | 0.10% | 0.04% |
| The same with `scan_number` (32 columns) | 4.2% | 0.03% | 0.006% | 0.003% |
| 73025, `product_subcategory` (38 columns) | 9.1% | 0.12% | 0.015% | 0.010% |

Nearly all of the failures are one or two right-hand sides that outside columns nearly determine. Our first model also passed 25% at every width. That was a fault: a set that lacks an outside column still refutes that column.

**Weights are 50 to 200 times less selective than the table**, as [the first attempt](shared-plans.md#what-did-not-help) had found: 0.2 to 7% passed, with up to 16 rules as exceptions and a lower threshold
for nearly constant right-hand sides, which had up to 8 bits less. But they can be tested on bit planes, and a table cannot. An earlier prototype scored 32 pairs a step on bytes, and proved its threshold by
a search of hitting sets. Here the table is the proof: its lightest open pattern is the threshold.

So a screen has both: weights for all pairs, and the table for those that pass.

| Not built | Why |
|---|---|
| Pigeonhole partitions of the columns | By counting, 6 to 11 times fewer nodes at depth 4. But the proof needs a refuter for every combination of the parts' light subsets, and planning was already the larger cost |
| A threshold without proof, checked by the enumeration | No planning at all, but it changes what a finished pivot and a baseline mean |
| The tree itself on bit planes | Two operations a node for 512 pairs: 500 nodes cost as much as the old screen |

## Measurements

One thread replayed a quarter of each pivot's values. Single runs on a loaded machine, which vary by about 20%. *Cold* starts with only the sets of earlier pivots.

| 73019 | Operations a row, old and new | µs a row, old and new | The same, cold |
|---|---|---|---|
| `scan_number_2`, 10 bits | 533; 224 | 44; 43 | 79; 70 |
| `scan_position`, 6 bits | 4,054; 769 | 248; 49 | 329; 144 |
| `account_district`, 5 bits | 2,338; 535 | 40; 17 | 46; 13 |

On six recorded pivots of four ordinary seeds, with 4 and 16 million rows, the geometric mean went from 7.1 to 5.0 µs a row. One took 4.5 times less, and one 1.3 times more.
The whole job of 73019 went from 1,603 to 814 CPU seconds, with the same cover; that includes the byte-aligned records, and 28% of it is the listing of bounded passes.

- **The columns of the table.** Selectivity alone omits the unselective columns of a rule such as `priority, fulfillment_type -> handling_code`, whose right-hand side is then open for 8% of the pairs. So the planner
  asks the cover which outside columns keep the lightest item open, and puts them into later tables.
- **The cost model** first took a child's screen as free. On 2,000 rows it then split into children that never repaid a screen, and gained 1.6 times instead of over 3.
- Four times larger tables for the same work, and halved costs of scoring, changed the time by under 7%.

## What is left: pairs that wait for a lookup

After that, 14 to 90 pairs a row reach an unplanned node, at about 0.6 µs each.

| Change | Result |
|---|---|
| A bitmap index for the selection of a node's sets. The sorted scan read 7 to 35 times what it selected | Selections took 2.2 s instead of 4.1, and 5.6 instead of 6.9, on two cold pivots. Kept |
| A waiting pair is first tested against the tables of its node's ancestors | 4 to 25% fewer waiting pairs. Kept |
| Eight times fewer kept plans; plans taken as eight times as costly; both, with four times longer lists | 8 to 12% slower |

## The hard seeds, with all changes

CPU seconds of one process on four threads, up to the last enumeration, with equal numbers of maximal sets. Single runs on a loaded machine. The new build also has [nearly true rules](near-rules.md), the kernel's faster loops, and
the faster enumeration of the bounded passes.

| Seed | Rows | Operations a row, old and new | CPU seconds, old and new |
|---|---|---|---|
| 73019 | 1 million | 35,647; 4,154 | 1,603; 347 |
| 73025 | 1 million | 6,981; 2,401 | 608; 323 |
| 9220 | 200,000 | 24,808; 5,847 | 453; 156 |

Of 25 new seeds, 9220 had the most selectivity in columns of under 8 bits, beyond what any one lower column gives: 78 bits, against 71 for 73019. Seeds 9215 and 9223 have 78 and 77.
Seed 73025 has 7 million maximal sets for 1 million rows. Its time goes to finding them: 28% of the samples were lookups, and 16% the removal of redundant sets.
