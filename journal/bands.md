# Bands of levels, lanes, pilots and near-dependencies

## Problem

On 640 million rows of a `natural` warehouse table, the search of all levels together had levels 0 and 1 after 16 minutes, with the
cores 53% idle. The result is too large to wait for. On 2 million rows of seed 1:

| Levels | Keys | Dependencies |
|---|---|---|
| 0-3 | 15 | 26,670 |
| 0-4 | 542 | 436,981 |
| 0-5 | 9,883 | 3,857,202 |
| 0-6 | 95,946 | 19,829,944 |
| All, estimated | 20 million | |

## Roofline

A wide shuffle sends about 90 bytes a row, or 9 s for 20 million rows at 200 MB/s. A band of low levels is therefore bound by the
number of pivots that need one: 3 minutes allow about 14, after the encoding.

## Decisions

**Bands by an estimate of the result.** Each band repeats the shuffles, so `dense` must take one. `BandPlanner` estimates the keys
of each level from the columns' selectivities, with Knuth's estimator: 790,000 for `dense-2m`, which has 549,224, and 20 million for
the table above. Trying all levels first and falling back would have cost up to 30 shuffles before the first whole level.
The estimate is far too high on small tables with correlated columns: `uniprot-60` took 8 bands and 6.5 s instead of 2.2. Such
tables now try one band for 10 s.

**Near-dependencies.** We expected the low pivots to have no candidates at level 4. In fact pivots 23 to 37 of seed 1 each had 10
to 170, nearly all of them extensions of `store_description -> store_id` and `supplier_country_name -> supplier_country`, which fail
for a few equal names. Seed 2 was the same. Each such rule is now searched on the rows of its conflicting values.

**Pilots.** A pivot starts with thousands of candidates at a low level, and ends with few or none. A range of its values is the best
pilot, since it keeps 1/64 of the pairs. On a Zipf column the light values hold almost no pairs, so a sample of the rows is used.

**Lanes instead of prefetching.** Prefetching overlapped only the network, and not for heavy values. Concurrent regions need
candidates that do not depend on earlier regions, so a lane's cover is the sets that contain its route, and synthetic sets that
refute every other LHS. At first every part ran in a lane. On one-hot columns that flooded the job with parts whose candidates were
minimal only within the part. A part without a globally minimal candidate now waits until it is the first, and is then skipped.

**Heavy values** are split by a greedy hitting set of the candidates instead of by every column, and not at all for balance if no
column adds half a bit.

## Measurements

One process on 8 cores of a quiet machine, with the JIT options of a worker; three alternating runs, with equal checksums. "After" has
these changes and the [recursive joins](recursive-joins.md).

| Table | Before: seconds | After: seconds | Bytes a row |
|---|---|---|---|
| `natural` 1, 2 million rows, `--max-lhs 3` | 19.7, 20.7, 23.3 | 11.7, 13.1, 13.1 | 1,415 -> 1,097 |
| The same, `--max-lhs 4` | 47.8, 51.8, 55.3 | 15.8, 16.8, 16.9 | 2,355 -> 1,620 |
| `natural` 2, `--max-lhs 4` | 29.2, 30.4, 31.8 | 12.9, 13.1, 14.2 | 2,460 -> 2,227 |
| `dense-4m` | 26.1, 28.3, 29.7 | 21.6, 23.4, 23.8 | 1,293 -> 1,291 |
| `dense-100k` | 5.1, 5.2, 6.5 | 5.1, 5.5, 5.8 | the same |

Lanes, pilots and near-dependencies were not timed apart. Together they took `natural` 1 at level 4 from about 860 to 230 million
pairs, and from 2,080 to 1,620 bytes a row.

On 32 workers of 4 cores, 640 million rows of seed 3, one run: level 3 was whole after 168 s and level 4 after 286 s, including the
snapshot, with the cores 40 to 65% busy. The wide shuffles of those bands kept the network saturated, at about 3 s a wave. For 64 s
of the first band and 33 s of the second, the cluster was nearly idle: all pivots waited for one near-dependency with a heavy value,
whose dozens of parts are bound by latency. The pivots now run beside it, and six lanes share the memory of three large waves. That
change has not been timed on a cluster.

## Not built

- Short hashes instead of wide codes. A witness needs its exact agree set, so surviving pairs would need a second fetch.
- Enumeration on the workers. It takes about 11 microseconds of CPU for each candidate, and will bound the deepest bands on the
  driver's 4 cores. The driver's memory ends a search near 100 million left-hand sides.
- An estimate of the time across bands. `BandProgress` extrapolates only within the last band, from its costly pivots. On `dense-2m`,
  whose last pivots are cheap, it was 2 to 3 times too high.
