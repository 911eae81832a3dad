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
| Its region would cost over a tenth of the pivots' shuffles | It is not. Screens test it as one of [their rules](bit-sliced-screens.md) | The check |

A prototype searched all rows for each rule, on one reducer for a heavy value. At 4 billion rows every value of an unselective column is heavy, so one rule would cost as many shuffles as all pivots.

The first admission counted only shuffled rows. On 32 machines and 320 million rows of seed 9101, two rules then left the cluster idle for 11 and over 35 s, since each had a few groups of 100 MB or more, on one worker each.
A group of over a million rows now also costs what the other reducers could do meanwhile. The formula is fitted to that one run, and has not been timed on a cluster. At 4 billion rows it refuses a rule with
a conflicting value of over about 2.5 million rows, and so loses that rule's gain. Running the rules beside the first pivots would keep it; that is not built.

**Proxies.** `part_id`, `part_assembly` and `part_family` have 5.7, 5.2 and 3.9 bits, and were three branches, each of which split all rows. The last has the pairs of the others, and in its region they add
under 2 bits, which fit the tail.

## Measurements

Operations a row, on 1 million rows in one process. The cover had the same size in every run. Four jobs shared four cores, so the CPU seconds in brackets, which include the encoding, vary by about 15%.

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
The gain follows the depth of the pivots' trees, so a table with under 20 pivots now gets no region. That limit lies between the two tables, and rests on nothing else. Without regions, `inventory_wide` takes 40.3 CPU seconds (39.7-40.6) on four cores, against 36.2 (34.9-38.1) for release 0.4.0, in three alternating runs without AOT caches.
**So it is still slower, and so is `funnel`,** which has enough pivots for 23 regions: 16.4 against 11.9 CPU seconds, for 71 against 32 million operations. No rule's gain is estimated yet, and that is the cause.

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
