# The next night

## Problem

The nightly table grows by 0.5%, and each job searched all pairs of rows again. The result must stay that of a cold run.

## What makes reuse exact

The earlier cover refutes whatever a pair of the earlier rows refutes, and so whatever a pair of the surviving rows does. Its sets are
*valid* (two rows of tonight give them) or *lost*. If no lost set refutes an item, the old pairs can add nothing about it or its supersets,
and only pairs with a new row are checked. Each check and each region decides this by itself, so the search needed no second mode.

Two covers are incomplete. That of `--keys-only` says nothing about dependencies, so those of level 1 are checked on all rows. That of
`--max-lhs` says nothing about long probes, from which short candidates may be derived; with any lost set it only seeds the search.

## Where the rows of a witness are

| Option | Verdict |
|---|---|
| The pair of shards | Not built. Rewriting 5% of the files loses 10% of the sets, which puts a lost set in every region. |
| A row id in each wide record | Not built. About 6% more bytes in a cold run, and a rewritten file still loses its witnesses. |
| A digest of each row's codes, computed only for reported witnesses | Chosen. It costs no shuffled byte, survives moved and rewritten files, and needs no scan unless a file is gone. |

A digest covers the columns that no other column determines, because every wide record has those. It only finds rows: the driver compares their codes
again, so neither a collision nor a new encoding can keep a false set. The price is that digests need stable codes. While every
snapshot still had an encoding of its own, each night with `--churn` lost all 346 sets; with dictionaries that grow, it lost 0 of 1,876.

The log of digests stops at 524,288 witnesses. Maximal witnesses of flag tables, and pairs whose test a reducer defers, have no digest.
Such sets are lost as soon as a file is gone.

## How old rows meet new rows

| Option | Verdict |
|---|---|
| Broadcast a filter of the new keys, and shuffle the matching old rows | Not built. It removes nothing where the LHS or the pivot has few values, which is most dependencies and most pivots. At 32 workers, 50 filters also cost as many bytes as the new rows. |
| A join kernel for new against all | Not built. It would be a second kernel, and still needs the shuffle. |
| Copy the new rows to every worker, and compare in place | Chosen. Single items use a hash index of the new rows. Regions use the existing self-join on slices of old rows, each with all new rows. |

The copy costs the new rows times the workers. It is used for single items up to half of a worker's own rows, and for regions up to 1.5
times. So 0.5% new rows at 200 workers use it only for regions, and `--churn` at 32 workers not at all: those nights keep the cover, and shuffle.
Telling the unchanged rows of a rewritten file from new ones would fix the second case. The slice size of four old rows for each new one is not tuned.

## Measurements

Four worker processes on one overloaded machine, single runs, CPU seconds of the workers. The cold run is `--no-previous` on the same snapshot,
with warm caches. Each pair of result files was identical.

| Table | Phases | Cold | From the baseline |
|---|---|---|---|
| `planted`, seed 7101, 2 million rows, night 2 | seed and search | 7.1 s, 19.5 B a row | 3.5 s, 1.2 B |
| `planted --churn`, seed 7211, 1 million rows, night 2 | seed and search | 4.6 s, 21.5 B | 3.5 s, 7.1 B |
| `natural`, seed 7209, 1 million rows x 44, 1.8 million results, night 2 | search | 58.3 s, 1,284 B, 88 rounds | 12.1 s, 0 B, 17 rounds |

At these sizes the sample and the planning, which reuse does not shorten, are much of `planted`'s time.

## The same bytes

The items were equal at once, but the files were not. Four things depended on the path of the search or on the encoding:

- The order of a pivot's items followed the order of the cover. They are now sorted when stored. A first version sorted them in place at the end,
  while another thread could still be writing them as an interim result.
- The ranking took exact counts from whichever checks had run. It now chooses what to count from the sample alone. The baseline keeps the counts of
  single columns, and a probe adds the new values that no worker's old rows have.
- The sample depended on chunk boundaries.
- A small table was sampled after its rows had been gathered, in the order of their arrival.

Two differences remain possible, in statistics and column order, never in items. With `--keys-only`, dependencies that were verified on the way break ties
between columns. And a composite LHS is counted exactly only if its codes fit 64 bits, which a grown dictionary may change.

## Mutants

`NextNightPropertyTest.matchesColdRunAfterRandomChanges`, 200 seeds:

| Change to `Inheritance` | Outcome |
|---|---|
| Keep all sets although a file is gone | 21 of the first 108 seeds fail, at which the run stops |
| Match shards by name and size; all files of the test have one modification time | 5 seeds fail |
