# The cost of real rules, and of short jobs

## Problem

`bin/benchmark all` took 1.20 times as long as release 0.4.0 on 4 cores, and up to 2.2 times. On 32 machines the rules took 21 serial seconds of 386.

We had blamed cold code, and expected a thread beside the search to hide it. Profiles showed otherwise. These jobs keep three of four cores busy, so an overlap can gain little on one machine, and the rules
did 2 to 18 CPU seconds of real work, mostly on tables that have no rule at all.

Unless stated, figures are single runs on 4 cores of a machine at a load of 50 to 80, which vary by about 15%.

## Beside the search

The sample and the judgment start with the seed, and the counts after level 1, from a copy of the verified items. That copy only spares counts, so the rules do not depend on how far the search is.
The counts take the search's sample in place of their own. They have their own `Shuffler`, since the search's one saves progress, which only the search's threads may do.

Running both as two tasks of `mapConcurrently` would have been shorter. A failure of the rules would then interrupt the search anywhere, also where it has never had to continue after an interrupt. So the failure waits until the search asks for the rules.

## The screen

| Table | Where the time went | CPU seconds of the rules before | After |
|---|---|---|---|
| `repeated_rows` | 256 compared pairs were all duplicate rows, so 507 false rules got the full test | 18.5 | 0.7 |
| `hierarchies` | 8,663 column sets with few pairs, most of which read all 50,000 sampled rows | 5.3 | 1.9 |
| `skewed` | 119,000 sets of four and five columns, with too few combinations to be a key | 4.8 | 0.5 |
| `thresholds` | 34,220 triples, times 60 right-hand sides, times 256 pairs | 3.1 | 0.9 |
| `slow_sensors` | The same, and a stream for each RHS | 2.7 | 0.8 |
| `store_sales` | Full tests, in three rounds | 4.2 | 2.3 |

The old screen *measured* each LHS. The new one *refutes* its rules: it stops once a rule has four violations more than 0.4 times those of chance. These changes were made and measured together.

| Change | Reason |
|---|---|
| Tiers of 64, 256, 1,024 and more rows, taken by groups of the first column | Pairs then grow in proportion to the rows. The first eighth of the rows had only 1/64 of the pairs |
| One group fills at most an eighth of a tier | Groups are in the order of their first rows, so a large group of failed lookups would come early, and refute a real rule alone |
| Seven bits of each value, a row after another | One word compares eight columns, and a pair costs two cache lines |
| 64 fixed pairs that differ on each RHS, as bit masks | A rare flag differs in 4% of the pairs, so the tiers would read thousands. The masks refute unselective left-hand sides in three instructions |
| The value counts of a key must multiply to half its rows | No scan for a table of small columns |
| Keys of four to six columns have a budget, and those with the fewest pairs go first out of it | They cost the most and have the least evidence. A dense grid is cheap, and stays |
| A quarter of the sample selects the anchors | The value counts now come from the final sample |

Rules of one column followed. Columns with equal ids share their trials, and a dependency is tested among other entities only if it does not follow from earlier ones. `calendar` fell from 1.4 to 0.9 CPU seconds.

The scores of the labelled tables did not change.

## The vector loops

A table's size had started their compilation, also where single checks then finished the job: 1.2 CPU seconds of trials on `skewed`, and about as much in C2. Now the first pass starts it, by the columns that are searched.
Scoring loads after 0.1 s of scalar scoring. The earlier trigger, 0.3 s of any searching, was reached by cold code alone.

Seconds from the start of loading until scoring is vectorized, and CPU seconds of the loading thread, on `heavy_value`; two runs each:

| Options for `VectorKernel` | Ready after | CPU |
|---|---|---|
| None | 1.44, 1.35 | 0.67, 0.66 |
| Thresholds times 0.1 | 0.79, 0.74 | 0.39, 0.34 |
| Times 0.02 | 1.04, 0.89 | 0.56, 0.35 |
| Times 0.1, and blocking compilation | 0.77, 0.88 | 0.26, 0.28 |
| Times 0.02, and blocking compilation | 0.56, 0.69 | 0.14, 0.16 |

`profile` takes 0.05 with blocking compilation; at 0.02 a profile might miss the trials' rare paths. Workers keep the defaults, since their long jobs were not measured with these options.

## What pays for the rest

The rules still take 0.3 to 2 CPU seconds. Other steps of a short job now take less:

| Change | Before | After |
|---|---|---|
| Distinct counts of codes of up to 23 bits in bitmaps, and not by sorted fingerprints. Seconds of the phase `rank` on `skewed`, `repeated_rows` and `store_sales` | 0.83, 1.53, 0.58 | 0.27, 1.13, 0.25 |
| No logger in a static field of the engine. The first lookup opens all 70 jars | 0.06 CPU s | 0 |
| Plain integers of a column's shape skip the pattern | Up to 0.19 CPU s | Not in the profile |
| `ClosureIndex` in flat arrays | 0.14 CPU s on `slow_sensors` | Not measured alone |

With a baseline the counts stay as they were, since they then read only the new rows.

## The whole benchmark

Medians of three alternating runs on an idle machine, as multiples of release 0.4.0. The second build had the overlap, the screen, the bitmaps, the logger and the options for the vector loops, and a few changes to the search that were made at the same time.
It lacked the changes to rules of one column, the trigger by scoring time, the plain integers and `ClosureIndex`.

| Table | Before | After |
|---|---|---|
| Geometric mean of 67 | 1.20 | 0.99 |
| `repeated_rows` | 2.23 | 1.05 |
| `skewed` | 2.02 | 0.84 |
| `slow_sensors` | 2.0 | 1.34 |
| `hierarchies` | 1.8 | 1.24 |
| `flags` | 1.78 | 1.05 |
| `thresholds` | 1.69 | 1.21 |
| `constants` | 1.68 | 1.25 |
| `store_sales` | 1.59 | 1.11 |
| `heavy_value` | 1.5 | 1.23 |
| `inventory_wide` | 1.38 | 1.07 |
| `lineitem-1` | 1.28 | 1.02 |

The slowest was then `equivalent`, at 1.47. What stands in the way: a job of one to three seconds has 3 to 10 CPU seconds, of which the compilers take a third, and the rules add 0.3 to 1.
`constants` and `heavy_value` also choose screens by the cost of vector scoring while it is still scalar, and `funnel` searched 23 regions of nearly true rules.

With all changes, nine of the slowest tables were timed only on a machine at a load of 90 to 150, as medians of three alternating runs. `equivalent` is a table of the same shape here.

| Multiple of release 0.4.0 | `equivalent` | `slow_sensors` | `copies` | `running_totals` | `constants` | `hierarchies` | `funnel` | `heavy_value` | `thresholds` |
|---|---|---|---|---|---|---|---|---|---|
| Wall time | 1.00 | 1.04 | 1.16 | 1.07 | 1.21 | 0.92 | 1.21 | 1.06 | 0.87 |
| CPU time | 1.06 | 1.20 | 1.48 | 1.15 | 1.34 | 1.02 | 1.29 | 1.27 | 1.13 |

## Two finders of nearly true rules

`NearRuleSampler` stays apart from `RuleFinder`. The plans need accidental rules too, rows with a NULL, and merged columns, none of which a real rule has. They also need them in a job that only lists its result, and before the first pivot,
which would have to wait for the rules again.

`kernel.level.RowGroups` and the class of that name here share two arrays and no method but a row count: one is split by packed records, the other by dense ids with parents. They stay apart too.
