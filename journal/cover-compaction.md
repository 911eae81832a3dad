# Compacting the negative cover

## Problem

The search adds 3 to 7 times the final cover. Compaction deduplicated them in a synchronized hash table on one thread, and then
compared each with copies of all sets that share its highest bits. That took 2 to 4 µs a set, and 8 µs at 21 million sets.

## Options

CPU seconds on 4 cores of a loaded machine, single runs. The inputs are all sets that a search of a `natural` table reported.

| Index | Seed 3: 6.7 million sets, 1.2 kept | Seed 2: 9.0 million, 1.8 kept |
|---|---|---|
| Before; medians of three | 24.8 | 18.5 |
| Filtered copies of all sets, sorted by size, transposed for groups of under 48 queries | 28 | |
| One size at a time, against sparse bitmaps of the larger kept sets, filtered by every bit of the query | 18 | |
| The same, filtered only by the bits that five queries share; then 6 bits at once, a branch, and 6 more | 11.6 | 7.4 |
| **The same without that branch; kept**, medians of three | 6.3 | 7.4 |

The first option gained nothing, because a set has 21 of 55 columns and many of them are correlated: thousands of targets remain after
the shared bits. What helps is having fewer targets. A set can only be made redundant by larger ones that were kept, which are at most
a fifth of the input.

Ordering the bits by their frequency, instead of by selectivity, did not help: 957 against 944 bitmap words a query.

## Limits

The cost is not linear. Seed 3 takes 0.9 µs a set at 6.7 million sets, and 1.8 µs at 21 million. Sets that an earlier compaction kept
are tested again, which doubling the cover between compactions bounds to a factor of two. 
## A cover of 200 million sets

640 million rows of a `natural` table had 17 million sets after 10 of 33 pivots. A driver of 16 GiB held 39 million, compacted them under
the lock that every lane needs, and sent all sets with the pivot to every round.

The figures below are single runs on a loaded machine: `natural` seed 2027, 100,000 rows, 32 reducers in one process, and a final cover of 613,852 sets.

| Observation | Consequence |
|---|---|
| The reducers report 3.2 times the final cover, and one round up to 8 times what it keeps | Compaction within a pivot cannot be dropped |
| Compacting only within each pivot leaves 7% more sets | Compaction across pivots is dropped |
| Sorted sets take 2.3 bytes as variable-length differences, and 3.0 as byte-aligned ones with their headers | The second, which decodes without a branch. 200 million sets fit the driver's heap |
| A late pivot is in half of all sets | A task must not have them all |

### Where the sets live

We had planned workers that own ranges of the cover and pull the reports from each other. By calculation, the packed reports of a whole
job are 2 to 4 GB, against 70 GB of rows on each link. So the driver forwards blocks, and workers keep no state: a lost one loses nothing.
The other design was not built.

| Ranges for the 549,406 reports of one pivot | 1 | 4 | 16 | 64 | 256 |
|---|---|---|---|---|---|
| Sets kept | 99,246 | 119,371 | 136,260 | 167,246 | 201,821 |
| CPU ms | 289 | 194 | 178 | 141 | 128 |

Short ranges therefore serve the search, where a lane waits, and whole pivots the enumeration, whose time grows with every set.

### The sets of a task

| Inherited sets | Task of pivot 32 | Work, millions |
|---|---|---|
| All | 276,815 | 1,188 and 1,196 |
| Equal projections merged (counted only) | 238,598 | |
| The 3,000 with the most allowed columns | Under 3,000 | 1,298 |
| **8,192, the largest for each right-hand side** | 7,860 | 1,132 |

The work also varies with the number of heavy splits, 7 to 11. The selected sets are then compacted within the region's columns. In one
process, that took the reducers' search from 21.5 to 19.3-19.5 CPU seconds, and added 0.7-0.9 for the selection. Starting from all sets
instead of the largest quarter or sixteenth gained nothing.

### The enumeration

Each region used to copy, sort and transpose the sets that lack one of its columns, which is nearly the whole cover. They are now bitmaps
over one shared index. The CPU time of the whole job was equal, 68 against 70 s.

### Check at full size

201.6 million synthetic sets, recombined from halves of real ones, with the budgets of a 16 GiB worker and a heap of 9 GiB:

| Step | Result |
|---|---|
| Packed size | 436 MB |
| Selecting a task, before its compaction | 0.05-0.6 s |
| Planning the pivots | 1.2-1.8 s |
| The items up to level 4 on 4 threads | Stopped after 3 minutes, within the heap. A third of the time went into copying the sets of regions |

