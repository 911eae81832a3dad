# The search by regions

## Problem

On tables with accidental results, over half of the CPU time went into listing candidates, all of it on the driver, and every band of levels repeated the
shuffles. 640 million rows of a `natural` warehouse table had level 6 after 20 minutes on 32 machines, and never finished.

A prototype showed that the cover can be completed without candidates. It took one group of rows at a time through a shared, lazily built plan. Its nodes
kept 200 times the cover, and 45% of its time was lookups.

## Design

The first kernel differed from the prototype in three things. [The second](shared-plans.md) has replaced it; its code is in bb408be2.

| Change | Why |
|---|---|
| One node at a time, with all its rows | Only the current path exists, so the copies of the cover are a few times its size. |
| Pairs are lists that go down the same tree as groups | A pair is a group of two whose constant columns are its agree set. Filtering a list costs under 1 ns a pair, and drops 99% of them before a lookup. |
| The most selective branch first | The sets that dominate a pair are found before it. No passes over samples are needed. |

`natural` seed 1, 100,000 rows, whose cover has 359,260 sets:

| | Rows split, a row | Pairs, a row | Lookups, a row | Reported sets |
|---|---|---|---|---|
| The prototype's last pass | 4,252 | 13,818 | 1,257 | 1,821,595 |
| This search, with groups of 16 | 2,300 | 3,540 | 34 | 400,000 |

## Options for the kernel

Single runs on 8 cores of a 32-core VM at a load of 40 to 90, without the AOT cache. They vary by about 15%, so the counts say more than the times. Times are CPU seconds of the search phase.

| Option | Result | Kept |
|---|---|---|
| Vector comparison: a byte shuffle moves each field's flag to its column's lane | 4 ns a pair of 7-word records, against 18 | Yes |
| Vector filters and plans | 0.6 ns a set, against 2.4 to 3 | Yes |
| Both together, `dense` at 1 million rows, whole process | 67 CPU seconds against 80. The search is bound by memory: in place, a comparison took 12 to 20 ns. | |
| Copying a node's records | `tpch_wide` 50 -> 39 to 43; reading codes fell from 12% to 3% of the samples, and the copy takes 4% | Yes |
| All pairs of medium groups | `tpch_wide`: 365 -> 285 million splits, 500 -> 538 million pairs | Yes |
| A larger limit for those if pairs agree on many branches | `uniprot-60` 9.8 -> 6.7 | Yes |
| Ordering a node's columns by their measured agreement | Under 5% fewer splits on two tables | |
| The same among pairs that differ on an RHS, again for the last branches | `tpch_wide` 293 -> 217 million splits; no change on three others | Yes |
| Nodes of 2,048 rows, to fit the cache | `sensors`: the same time, and five times the filtered sets | No |
| Groups of 32, and twice the medium size | The same time | No: 20 |
| Huge pages, more compiler threads, no vector bounds checks | Each within the noise on `dense` | No |

We had expected scalar loops to do: the estimate was 3.5 ns a pair, and the measurement 18. `--add-modules jdk.incubator.vector` prints a warning on every start, so
`KernelLoader` adds the module at run time. No AOT cache can be made from a run that did so, which is why training turns it off.

## Options for the low levels

`natural` seed 2027, 640 million rows, 32 machines. A shuffle alone takes 11 s.

| Plan | Result |
|---|---|
| Levels 2 to 4 first | 26 pivots, of which the first took about 27 s each. Stopped after 3 minutes. |
| The main pass first, since a short LHS needs a selective column; then bands for the remaining pivots (7aa32b5a) | Level 3 after 728 s. The guess that the first pivots cost little more at all levels was wrong: 60 s each. Level 3 still had 23 pivots, and eight of them needed under 10 operations a row. |
| Levels 2 to 4 first, with single checks for the cheap pivots; kept | 18 pivots; level 4 after 476 s (3243772a), against 293 s at c6bb435. The shuffles alone take about 200 s. |

At 32 million rows, the main pass had done so much work that bands were allowed, and those counted none, since their pivots were finished. One followed
another, and each listed all its items again, for 15 to 60 s: level 13 after 476 s. With the main pass between deep bands, the job is complete in 387 s.

The time estimate assumes a triangular distribution of the work over the pivots. On seed 1 and on `tpch_wide`, the busiest pivot came after about three quarters of them.

## The other strategies

Each was turned off alone. User CPU seconds of the whole process on 4 cores, single runs without the AOT cache, which vary by about 10%.

| Table | All on | No single checks at all | No maximal witnesses | No first probes | No sparse seeding |
|---|---|---|---|---|---|
| `flags` | 5.1 | 7.4 | 7.9 | 5.5 | 5.4 |
| `rare_flags` | 6.4 | 5.3 | 5.9 | 5.9 | 7.0 |
| `nulls` | 7.1 | 10.0 | 10.8 | 6.9 | 6.7 |
| `one_hot` | 5.0 | over 114 | over 113 | 5.3 | 5.3 |
| `skewed` | 9.2 | 15.6 | 15.0 | 8.6 | 8.8 |
| `planted`, 1 million rows | 20.9 | 40.4 | 18.9 | 43.0 | 21.4 |

The first three stay. Sparse seeding gains at most 15%, on one table. It stays until it is measured on a cluster, where each narrow shuffle that it saves costs more.
The trie, the joins, the pair scan, anomalies, pilots and near-dependencies were removed together with the candidates, and not timed one by one.

## Short timeouts

A table of 120 columns and 1,500 rows had only level 1 after its timeout of 6 s in two of four loaded test runs, because regions with a level limit took seconds for level 2.
Running level 2 before the main pass passed 11 of 12 runs, but one job took 16.6 s: level-limited planning ignored interrupts. With that fixed, and level 2 from a list
of candidates (0.2 s), six concurrent runs on 12 loaded cores passed without the special case, so it was removed.
