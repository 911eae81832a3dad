# Probes, the basis, and two-byte fingerprints

## Problem

On tables from another generator, with a few hundred results, 799df62 enumerated up to 14 million candidates and shuffled 1,400 bytes
a row. Such a table's negative cover consists of 200 to 800 pairs of rows, each of which differs in 5 to 9 of 60 columns. One missing
pair leaves millions of candidates that hold on all other rows.

The probes that should find these pairs estimated a block's selectivity with the rule that, of columns with a common determinant, only
one counts. An identifier with a single duplicate determines nearly every column, so no block seemed selective, or only one that
contained the identifier, on which all the pairs differ. Our first rewrite kept that rule and failed in the same way on schema seed 3.

## Decisions

**Selectivity by population.** A block must separate all pairs, adjacent rows, and the rows that share each identifier
(`ProbeSelectivity`). The ancestor rule remains only for hierarchies.

**Blocks by risk, and then by candidate.** If no known pair refutes `block -> A`, then either the block determines A or a missing pair
agrees on it. We first took padding for a gamble that loses whenever a missing pair differs in it; in fact it only loses if it
completes a real dependency.

**One basis for all pivots**, instead of a choice between narrow and wide for each pivot. A pivot's candidates mostly follow from
those of later pivots and from the violations of nearly true rules.

**Sorted prefixes that reducers pull** (after Sanders, Schlag and Mueller, 2013). The second stage sends only the bits that the
first has not, so a check whose fingerprints all repeat costs about 2 bits a record more than one stage. There is therefore no
estimate of the repeat rate, and no second mode. Pulling makes the second stage a plain request, and a reducer's backup needs no resend.

## Measurements

Schema seeds 1 to 20 at 500,000 rows, counted in one process; every result was exact. "Full size" demands blocks that are 26 bits more
selective, as 4 billion rows would.

| Variant | Checks, probes included | Probes | Wide shuffles |
|---|---|---|---|
| Kept | 37-66 | 4-8 | 0 |
| Kept, full size | 36-68 | 4-10 | 0 |
| Candidates guide every round but the first, full size | 36-92 | 2-12 | 0 |

The last variant saves one or two rounds on 11 seeds. But its blocks contain columns of a candidate that are likely to differ, so the worst seed
left false candidates that cost 29 more checks.

Choosing the nearly true rules from all candidates, and not from the pruned basis, gave 20 to 23 such checks on three of eight seeds,
of which the final order keeps one. Most were rules whose candidates already followed from others.

Seed 3, 160 million rows on 8 machines of 4 cores, single runs. The search is the phases `seed` and `search`.

| Version | Search | CPU, ns a row | Bytes a row |
|---|---|---|---|
| First | 14.9 s | 1,800 | 25 |
| A radix sort of two digits instead of one counting pass and insertion; pilots only after overflows; a branch for hits in the merge cache; wider stores in Elias-Fano | 16.0 s, under a profiler | 1,600 | 25 |

These four changes were not timed apart, and their gain in wall time is within the noise. A profile attributes about 700 ns a row to
the 41 checks' Java code; the rest is the network's tunnel, TLS, collections and the compiler. Cores are 50 to 60% busy, because a
round of probes has only two waves, which wait for the network together.

## Held-out seeds

Of seeds 101 to 120 at 20 million rows on 8 machines, three (102, 109 and 113) fell back to wide shuffles: 13 to 21 s and 225 to 333
bytes a row, against about 9 s. They have few selective columns. The test for near-duplicate rows was too strict for them, and one
overflow raised the demanded selectivity of every later block by 10 bits, after which no block qualified.

Relaxing the test alone changed nothing. With a margin that applies only to the block that overflowed, and several draws for each block,
they take 7.5 to 8.8 s and 44 to 73 bytes a row. Seeds 141 to 150, first run after this change, take 6.9 to 11.4 s.

At 640 million rows on 32 machines, held-out seed 112 takes 64.6 s against a target of 60 s. Its snapshot and encoding take 42 s, so the
next gain lies in the scan and the dictionary exchange, not in the search.

## Not built

A probe that carries a signature of the other columns, and reports the most similar pairs of a weak block, would need fewer bits. But
2 bits for each column do not tell a planted pair from the closest of 10^10 pairs of lines of one order, and the blocks above sufficed.

Ranges of values for each shard could prove that an identifier is confined. Its check already costs 0.4 bytes a row.

## Closures of the planner

A table of 1,000 rows with an id and 255 equivalent columns spent 9.9 s (8.8 to 11.0, three runs on a loaded machine) in the seed
phase, nearly all of it on one thread, which no timeout could stop. Two costs multiplied:

- The planner tried the highest RHS column first. Above a single LHS column, those are its equivalents, whose own candidates are not
  planned yet and so imply nothing. It therefore chose n²/2 dependencies, and pruned each with a closure. It now tries the lower
  columns first, and chooses about 2n.
- A closure scanned all items until none applied, which is quadratic on a chain in reverse order. `ClosureIndex` visits an item once
  for each LHS column in the closure, and stops when it has the RHS.

With both, the phase takes 0.47 s (0.38 to 0.57) for as many checks as before, 256. The two changes were not timed alone.
