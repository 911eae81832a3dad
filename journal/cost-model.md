# One cost model for witnesses, probes and checks

## Problem

Three strategies run before the search by regions, and constants decided how long. The witnesses had up to 64 rounds of a query for each RHS, whatever `--max-lhs`: on a million rows with 80 rarely
filled columns they took 47 of 52 s. The checks had an allowance for each long LHS whose values repeat, which admitted 381 checks on 2 million charges, of which 370 failed; the regions then
ran anyway. On the shape `remainders`, 560 of 663 checks failed. The probes took any pair that agrees on three quarters of the columns for a near-duplicate, which on sparse columns is every pair.

Times are single runs of the whole process on 4 hyper-threads of a loaded machine.

## The estimate

We use Knuth's estimator on the tree of plans. A walk takes one sampled row, compares it with 2,048 others, and follows a random branch for as long as a reducer would split its group. The first version, in millions of units:

| Table | Estimate on the seed's cover | After witnesses and probes | Counted work of the regions |
|---|---|---|---|
| `grid` | 273 | 271 | 232 |
| `remainders` | 755 | 1,190 | 452, after 661 checks |
| `half_nulls` | 11 | 7 | 36 |
| `survey` | 18 | 4 | 22 |
| charges, 2 million rows | 637 | 93 | 126, without any check |
| `funnel` | 1,710 | 1,950 | 32 |
| Identifiers that are unique or NULL, 500,000 rows | 24,400 | 3,670 | 568 |
| `skewed`, `random_bits` | 126,000 and 71,100 | 0 and 3 | Not run |

It is within a factor of 6 on dense columns once the cover has the close pairs, and up to 60 times too high on sparse ones. It separates the tables that need witnesses by orders of magnitude, so their share
is only 1/256. At 1/32 they still took 0.8 to 1.7 s on the identifiers, for no gain. A full estimate took 20 to 350 ms without the startup cache. The walks therefore stop once their sum answers the question, and a table gets one for each 4,096 rows.

## What the estimate cannot do

- **It omits the plans.** On 10,000 rows of flags it is at most the 50 million pairs, while the plans and the cover explode. A close pair therefore earns a fixed credit. `one_hot_wide` needs 230,000 units for each of its
  557 pairs, and the sparse tables pay 1 to 8 million. The credit falls as 1/n for each RHS, so that a large result cannot finance itself.
- **It cannot say whether checks will hold.** With the whole estimate as their budget and first batches of 48, `remainders` still ran 353 checks, and the rarely filled columns 69. With half of it, a first batch of 12 and the
  square of the share that has held, they run 29 and 33.
- **It is too low on tiny tables with long candidates.** Without a term for their plans, `diagonal` went to the regions and took 3.3 s instead of 2.1.

- **It ends the witnesses just before they converge.** On `random_bits`, they stopped at the last RHS, and the job took 2.9 s instead of 1.8. An RHS without candidates therefore earns a credit too.
- **It can be far too low.** We first left out any safeguard, since an interruption loses the running pivots. On 600 flags of 3 rows each, the pilot's 8 queries then cost more than their credit, the estimate was 6 million units,
  and the regions had not finished after 20 s, in some runs. The credit now grows with the square of the columns, which fixed that table, and `StallGuard` covers the next one.

## Timeouts

The witnesses ignored `--timeout`, and single levels got only its last quarter. To keep what `--max-lhs` finishes in half the time, they need about two thirds. Giving them that always would cost the whole result of every job that needs
over a third of its timeout. So `TimeoutPolicy` ends a pass early only on evidence. A pass whose early estimate is too optimistic still runs to 75%.

## Not built

- **A clock as the unit.** It would need no calibration, but the choices, and so the tests' counters, would vary with the load.

## Results

| Table | Release 0.4.0 | With the model |
|---|---|---|
| Rarely filled columns, 1 million x 100, `--max-lhs 2` | 52 s, on another day | 6.3 s |
| Attributes of 100 categories, 100,000 x 503, `--max-lhs 2` | 50 s, on another day | 6.4 s |
| charges, 2 million x 19 | 13.4 s | 5.5 s |
| `remainders` | 7.4 s | 4.6 s |
| adult | 1.28 s, 41 checks | 1.11 s, 4 checks |
| `funnel` | 3.35 s, 3 checks | 3.61 s, 15 checks |
| A planted warehouse table, 1 million rows | 5.1 s, 46 checks | 5.1 s, 46 checks |

## Single checks after a stall

On two of four seeds of `one_hot_wide`, the witnesses were suspended shortly before their end. The regions stalled, the witnesses resumed and finished, and the regions then ran again,
for over two minutes: a left-hand side of 100 columns is one path of 100 plans. Release 0.4.0 had finished with 200 single checks. They now follow witnesses that have run to their end.

## Optional work on wide tables

Single runs on 4 loaded cores, with equal checksums.

**The extensions of a check.** The limit on its plans applied only to sampled conflicts at levels 0 and 1, and did not count the tests of a level limit, which are exponential. On 4 near keys and 80 flags,
`--max-lhs 6` had no level after 25 s. Every check now gets 256 words for each row of the table, about what the shuffles cost that it can save, and that job takes 2.1 s. 800 flags of 3 rows each went from 9.0 to 6.7 s.

**The pairs of a list.** A candidate below the last level reported up to 65,536 pairs, to decide its extensions. On 300 rarely filled columns, one round took the cover from 22,000 to 515,000 sets, and the next list took 7.6 s.
On resident rows, deciding saves only a round, so the limit is now one pair for each 1,024 rows.

| Pairs of a candidate | Search of 100,000 x 300, `--max-lhs 3` | 100,000 x 503, `--max-lhs 4`, without witnesses |
|---|---|---|
| 65,536 | 12.1 s | 22.3 s |
| 1,024 | 5.2 s | 10.2 s |
| 16 | 4.7 s | 6.3 s |

We had blamed the enumerator for ignoring the level limit. It obeys it, but pruned each node set by set. Pruning full blocks by column halved that step's share of the samples, from 22% to 11%.

**Witnesses under `--max-lhs`.** On the 503 columns with `--max-lhs 3`, they took 9 to 13 s, and the list alone 7. We tried them only after the list had overflowed. That made flags, baskets and random bits 1.5 to 3 times slower
at `--max-lhs 8`, and was removed. A close pair's credit now counts only as many plans as the limit allows.

**Checks on a weak cover.** If the witnesses are suspended, the reducers' estimate was 25 times their work on two sparse tables. It admitted a first batch of checks, of which most failed, for about 0.8 s with its planning.
Only 1/128 of that estimate now counts. The shuffles count in full, so a large table still prefers a few checks.

## An enumeration without candidates

On 10,160 rows of 80 random bits, `--max-lhs 6` had not finished after 300 s, although all levels took 2 s. The table has 80 variants of one row, whose pairs overflow the probes.
Without a limit, the candidates then overflow too, and the witnesses follow. With it there is no candidate, and the enumerator visits 300 million sets to show that.

Under a level limit, the enumeration of a region now ends after 2^27 units, about 0.1 s. The witnesses then start, or get as much work, and the limit grows fourfold. Once they have ended there is none. The job takes 1.3 s.
Starting with the witnesses whenever the bounded lattice is large was not built: on sparse tables it is large too, and the enumeration is cheap.
