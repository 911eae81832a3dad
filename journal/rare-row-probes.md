# Probes of rare rows

## Problem

A table of 28 skewed columns with 39 items took 677 s for 640 million rows on 32 machines, longer than the main job. Reducers reported 1,500 sets for each one kept, and nine tenths of the bytes were rows of heavy values.

**The first guess was repeated work in the cells.** The trace of 5 million rows with one key, on 8 workers, says otherwise:

| Step | Seconds of 78 | What happened |
|---|---|---|
| Maximal witnesses | 14 | They found only accidental pairs. The 176 pairs that the cover needs are on different workers, and each worker searches its own rows |
| Probes | 1 | The columns have 1.4 bits each, so an LHS had 23 of the 26 columns. Both contained the key |
| The light values of four pivots | 56 | They collected the maximal agree sets of accidental pairs: 166,686 sets, all of which the 176 made redundant. Those arrived one by one, until the last task |
| Cells | 7 | With a complete cover by then, they verified one key, which a check does in 0.3 s |

So the heavy values were a symptom. With the close pairs, such a table needs one check for each key and no wide shuffle.

## Decision

A column with one value on 62% of the rows has 1.4 bits for a pair, but 3.3 for a typical row. The pairs that overflow a probe are among the few rows that have only frequent values.
So a probe [skips the rows](../docs/architecture.md#probes-of-rare-rows) whose codes are too probable, and then needs only a third of the columns.

## Measured

5 million rows on 8 worker processes that share 5 cores of a loaded machine, with equal checksums. The cells give the job's seconds, and its CPU seconds.

| Table | Release 0.5.0 | With the probes |
|---|---|---|
| 26 columns with one key, on a fresh seed, three times alternately | 44.6 (40.7-44.7); 180 (171-189) | 6.8 (6.5-9.0); 23 (22-25) |
| 28 columns with two keys, once. This is the kind with the cliff: 4.5 million sets were reported for 880 | 256; 998 | 8.0; 25 |

Five more tables with one key, 16 to 36 columns and a usual value on 45 to 90% of the rows took 4.5 to 15.5 s, without a wide shuffle. They did not run on the release.
The shapes and the realistic tables of `bin/benchmark` ran once against 3c5e10ea, with other changes too. The geometric means were 1.01 in time and 0.98 in CPU time.

The steps were tried in this order, once each. In the first table, the close pairs have rare values in all columns. In the *ordinary* ones they are drawn like the other rows, so many fail the filter of a short LHS.

| Seconds | One key | One key, ordinary pairs | Two keys | Two keys, ordinary pairs |
|---|---|---|---|---|
| Before | 53 | 71 | 256 | Stopped after 310 |
| Rounds of 3, 6 and 10 probes, each without two of 3, 4 or 5 random parts | 9.8 | 35 | | 42 |
| One such round, a check of the keys, and then probes without randomly drawn open differences | 6.7 | No pivot; not timed on a quiet machine | 33 | 21 to 22 |
| The open differences listed instead of drawn | | | 14 | 16 |

## What failed

- **Longer random left-hand sides.** They left a few of the pairs missing, and a few suffice: the pivots then still took 30 s. The budget ended those rounds too, since the model counts a probe at several times its cost relative to a pivot with cells.
- **Leaving the last pairs to the checks.** Those take minimal candidates, which hundreds of thousands of pairs violate. Eleven of twelve overflowed, and gave only accidental sets.
- **Giving up when most checked keys fail.** One true key among four candidates is enough to list the open differences.
- **Drawing the open differences from random candidates.** With two keys, nearly every draw was one of those, and the draws ended with pairs missing.
- **Skipping the probes on one worker with under 2^20 rows,** where the witnesses see every pair, to give small tables their 0.2 s back (X112). On 4 idle cores, three times alternately, `adult`, `funnel` and `inventory_wide` stayed within the noise,
  while the skewed table took 4.9 s instead of 1.7 at 200,000 rows, and 15 s instead of 2.0 at 900,000.
- **The first test of soundness** passed with a planted mistake, since its key contained no probed LHS.

## Not built

| Option | Why |
|---|---|
| Returning from the pivots to checks once few candidates remain | It would have saved only the cells, 7 of 78 s above |
| Maximal witnesses on shuffled rows | A query costs passes over all rows for one set, and a probe finds dozens |

## What stands in the way

| Table | Release 0.5.0; now | Why the pivots still run |
|---|---|---|
| 5 million x 32, a usual value on 35% of the rows, ordinary pairs | 31 s; 35 s | The rows carry just enough bits for the ordinary probes, which end at their budget. Only `expectsClosePairs` keeps the new probes from the main job |
| 2 million x 22, a usual value on 60%, no planted pairs | 29 s; 26 s | The close pairs are accidental, and among the rows that the filter skips |

In those single runs, the busiest worker received 1.65 and 1.35 times the mean with the release, and 1.89 and 1.65 times now, of under 180 MB. The cause was not traced; the slow start gives the first tasks of so few shuffles to few workers.
`planted-1m` with a value on 30% of the rows gives 1.08.
