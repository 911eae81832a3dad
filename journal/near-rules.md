# Nearly true rules, and proxies

## Problem

A search for keys alone needs 2 to 40 times fewer operations than one for dependencies, so a few right-hand sides keep most nodes open. They belong to rules that few pairs violate. One bad row
breaks `store_region -> store_country`, and two employees with the same `employee_since` break `employee_since -> employee_id`. The tail of a plan takes the unselective left side early.
The right-hand side is then open for the tail with any further column, and all of those become branches.

The bounded pass already decided some of these rules, but no plan used them.

## Design

A *decided* item has all its violations in the cover. That fact was already saved with a job's progress, kept across a baseline, and dropped with the sets of deeper levels. So plans now read the
decided and verified items (`Implications`), and the step before the pivots only adds some. Nothing new is stored.

| Rule | How it is decided | Cost |
|---|---|---|
| No sampled pair violates it | A narrow check, and the minority rows | Three scans |
| Any other | A narrow check finds the conflicting values, and a region searches only their rows | Their share of a shuffle; times the branches if a value is heavy |
| Its region would cost more than [it gains](#admission-by-gain) | It is not. Screens test it as one of [their rules](bit-sliced-screens.md) | At most the check |

A prototype searched all rows for each rule, on one reducer for a heavy value. At 4 billion rows every value of an unselective column is heavy, so one rule would cost as many shuffles as all pivots.

The first admission counted only shuffled rows. On 32 machines and 320 million rows of seed 9101, two rules then left the cluster idle for 11 and over 35 s, since each had a few groups of 100 MB or more, on one worker each.
The second charged a group of over a million rows with the idle time of all other reducers, and so refused nearly every rule of a large table. Such a group is now a cell, whose minority rows are copied into each of its tasks.

**Proxies.** `part_id`, `part_assembly` and `part_family` have 5.7, 5.2 and 3.9 bits, and were three branches, each of which split all rows. The last has the pairs of the others, and in its region they add
under 2 bits, which fit the tail.

## Measurements

**These figures are from before the bit-sliced screens, which took most of this gain.** Operations a row, on 1 million rows in one process. The cover had the same size in every run. Four jobs shared four cores, so the CPU seconds in brackets, which include the encoding, vary by about 15%.

| Seed | Neither | Rules | Rules and proxies |
|---|---|---|---|
| 9101 | 974 (82) | 917 (74) | 868 (71) |
| 9102 | 1,513 (96) | 601 (61) | 576 (62) |
| 9103 | 2,830 (137) | 847 (72) | 772 (68) |
| 9104 | 2,092 (141) | 1,070 (95) | 980 (89) |

Three replayed pivots of seed 73019, with its final cover:

| | Neither | Five rules | And proxies | And five composite rules |
|---|---|---|---|---|
| Operations a row | 1,295 | 720 | 520 | 500 |

- **Composite rules gain 4%**, since the screens test them in four instructions. So none is decided for the plans' sake, and only those that other steps have decided or verified are used. We had built a
  finder for rules of up to three columns (c23b5220), which the real rules were to share. They need another sample and skip NULLs, and the plans need accidental rules too, so it was removed.
- **The distance of a proxy**, with the earlier screens: 3,583 operations without, and 3,324, 2,969 and 2,867 within 0.6, 1.5 and 3 bits. We took 2, since a pivot's proxy also has larger groups.
- **Weaker rules**, whose pairs differ only 2 to 7 times less often than any, gave another 1.26 times with the earlier screens. Their regions would have nearly all rows. Not built.
- On five pivots of seed 73025, whose columns are independent, rules changed nothing, and proxies saved 11%.

## Tables with few pivots

The regions made `inventory_wide` slower than release 0.4.0. Millions of operations and CPU seconds up to the enumeration, on one core, in single runs:

| Table | Pivots | Regions | Their operations | All operations, with and without them | CPU seconds, with and without |
|---|---|---|---|---|---|
| `inventory_wide` | 16 | 7 | 261 | 815; 683 | 38; 34 |
| `tpch_wide` | 23 | 5 | 49 | 284; 342 | 32; 33 |

The estimate in shuffles cannot tell these apart. The two largest regions of `inventory_wide` had 61% of the rows and 24% of the operations, and the regions that save most on seed 9103 are as large.
The gain follows the depth of the pivots' trees, so for a while a table with under 20 pivots got no region. That limit lay between the two tables, and rested on nothing else. Without regions, `inventory_wide` takes 40.3 CPU seconds (39.7-40.6) on four cores, against 36.2 (34.9-38.1) for release 0.4.0, in three alternating runs without AOT caches.
So it was still slower, and so was `funnel`, which has enough pivots for 23 regions: 16.4 against 11.9 CPU seconds, for 71 against 32 million operations.

## Admission by gain

**Our guess was wrong.** From the first table above we expected that rules would halve the work of a cluster, if only their large groups could be divided. We measured that again with today's screens.

**Which rules a large table has.** A planted violation has an LHS value of its own, or is one row, so minority rows decide it at any size. The other rules are accidents: an attribute such as `employee_since` nearly determines
its entity, because most pairs with one date have one frequent employee. A larger table has more entities for each date, so more values conflict, while the share of violating pairs stays. One rule of seed 9106 had 13% of the rows in
conflicting groups in a sample of 1 million rows, and all rows in one of 4 million. The main job's table has only one such rule, whose right-hand side is a flag.

To get the columns of a large table, we generated one shard of 640: `bin/generate-warehouse --variant natural --rows 640000000 --shards 640 --only-shard 0`. Work a row on one core, in single runs, with every rule admitted:

| Table | Rules | Without them | Pivots with them | Their regions | Gain of the pivots |
|---|---|---|---|---|---|
| 9101, 1 of 640 million rows | 5 | 622 | 540 | 120 | 13% |
| 9102, likewise | 0 | 401 | | | |
| 9103, likewise | 3 | 523 | 428 | 300 | 18% |
| 9104, likewise | 4 | 1,076 | 832 | 170 | 23% |
| 9106, likewise | 3 | 1,076 | 875 | 23 | 19% |
| 9101, 4 of 640 million; with the pivots' shuffles | 5 | 2,479 | 2,299 | 137 | 7% |
| 9106, likewise | 3 | 3,276 | 3,161 | 86 | 4% |
| 9102, 1 million rows; only the cheap rules | | 875 | 549 | 24 | 37% |
| 9103, likewise | | 677 | 588 | 182 | 13% |
| `tpch_wide` | 5 | 341 | 229 | 47 | 33% |
| `inventory_wide` | 7 | 611 | 484 | 199 | 21% |

A rule's *lift* is how many times less often its right-hand side differs within a group than in all pairs. Single rules saved 0 to 13%, about 1% for each bit of lift:

| Bits of lift | 4.6 | 4.8 | 5.9 | 6.6 | 8.5 | 10 | 11.5 | 14 | 18 |
|---|---|---|---|---|---|---|---|---|---|
| Gain | 2% | -2% | 10% | -2% | 10% | 8% | 7% | 13% | 11% |

A region of all rows cost its shuffle and about twice the reducers' work for a mean pivot. So such a rule about breaks even, and only those with few conflicting rows gain. `NearRuleCosts` has these constants, and a pivot's work as a power of the rows.
They overestimate a rule with very few violating pairs: on 16 million rows and six workers, one with 14 bits of lift and a value of 30% of the rows took 51 units a row, against an estimate of 151.
On 32 machines and 640 million rows of seed 9103, all three rules were refused, with gains of 129 to 227 units a row against costs of 241. No cluster has run a region with a divided group. The estimate omits the routes of the
bounded pass that a rule would spare.

| Option | Result |
|---|---|
| The gain from `RegionCostEstimator`, with and without the rules | It knows no screens, and has 16 random walks. It gave 5,099 and 83,111 for seed 9103, where the pivots took 523 and 428, and 22,415 and 286 for `funnel` |
| Weaker rules, down to a lift of 2 and up to 16 bits of LHS | The pivots took 498, 611 and 758 instead of 540, 832 and 875, but the regions 661, 1,666 and 1,048 |
| Separate searches for the nearly constant right-hand sides | Seed 9102: 364 for those and 313 for the others, against 401 for all. Even keys alone take 182 |
| Pivots that wait for the rules | Not built. A running pivot gets a new feed with each decided rule, and gains a fifth at most |
| A pivot as the proxy of every column up to eight above it (30a0dca6) | On 4 million rows and three workers, 27 shuffles instead of 29, and 19 instead of 21, but equal CPU time: 367 against 350 s, and 304 against 301. The first seed needed five routes instead of two, since its selective columns finished later. Removed |

Three alternating runs on four cores, in seconds of wall time and CPU time. `inventory_wide` had two runs.

| Table | Release 0.4.0 | Before | By gain |
|---|---|---|---|
| `funnel` | 3.3-3.4; 10.7-11.0 | 3.4-3.6; 11.5-12.3 | 3.2-3.3; 10.6-10.8 |
| `inventory_wide` | 10.2-11.1; 35.4-39.4 | | 11.5-11.9; 41.3-42.8 |

**`inventory_wide` is still slower, because of its proxies.** Without any among the pivots it takes 522 operations a row instead of 611. On one reducer that also saves up to 10% on five of six natural tables, but
`hierarchies` then takes 188 instead of 106, and no smaller distance suits both. We left it.

## The bounded pass of a large table

With the faster main pass, levels 2 to 4 of seed 9103 took as long as all other levels: 47 of 110 s, on 4 million rows and four workers of one thread. Three routes of about 10 bits had the largest stages.
Single runs on a loaded machine; CPU seconds count from the start of the process, and vary by about 15%.

| Order | CPU seconds at level 4 | Bytes a row by then | Operations a row of the bounded pass | Routes | CPU seconds and bytes of the job |
|---|---|---|---|---|---|
| The bounded pass, the rules, the pivots | About 200 | About 1,150 | 2,970 | 30 | 404; 3,410 |
| **The rules first**; kept | 165 | 975 | 1,460 | 16 | Not run to the end |
| The pivots of over 12 bits first, then the bounded pass | 213 | 1,553 | 1,490 | 18 | 324; 2,743 |
| Nearly all pivots first | 244 | 2,050 | 2 | 0 | 269; 2,164 |

The first row's figures at level 4 are from a run with `--max-lhs 4`. The second row's include the rules' regions, which the pivots need anyway.

- The candidates that needed unselective routes were extensions of two rules with too many violations for minority rows. We had first blamed the greedy choice of routes, and moved each candidate to
  the most selective chosen route. That left the operations unchanged, and added 10% to the bytes.
- **Selective pivots first** was a main pass of only the pivots of over 12 bits, limited to one shuffle for three columns. It was not kept. On seed 9101 it sent 2,539 bytes a row instead of 3,321, in the same CPU time, but level 4 came after 209
  CPU seconds instead of 147. Each of the nine listings of candidates then also sorts a cover of 700,000 sets, for 2 s on the driver.
- The bounded pass still costs a fifth to a third of an ordinary job, and nothing of it serves the pivots. Its kernel is scalar.
