# Maximal witnesses, and tables with small results but large lattices

## Problem

An id with 99 flags, each set on 2% of 10,000 rows, has 100 items, and did not finish in 150 s. Two random rows differ in about four flags,
so thousands of such witnesses leave exponentially many minimal candidates. The whole negative cover is 100 sets: for each flag, a pair that
differs in it alone. Validation reported the first violating pairs that it met, and never came near those.

We wrote 35 small tables of the kinds that analysts have: flags, one-hot variables, NULLs, events with columns for each type, thresholds,
slowly changing sensors, market baskets, repeated rows. Of the first 25, 16 did not finish in 20 s on 3 cores.

Unless stated otherwise, times are single runs of the whole process on 3 cores of an overloaded machine, without the startup cache, where a
trivial job takes 2 s. Results were compared by checksum wherever two builds finished.

## Kept

| Change, by itself | Table | Before | After |
|---|---|---|---|
| Dualize and advance on the workers' own rows | flags, one-hot, events, thresholds, sensors, baskets, diagonal | Over 20 s each | 2.9 to 7.7 s |
| | 30 random bits, 100,000 rows | 13 wide shuffles, 3.9 s of search | None, 1.1 s |
| A draw avoids the candidates that held; measured together with the next three rows | 28 skewed columns, 2 million rows | 4,852 candidates, 4 wide shuffles | 12 candidates, none |
| Prefixes of 2,048 rows and up, by factors of 8 | The same | 3.9 s in queries | 1.8 s |
| A longer prefix starts from the witness of the shorter one | 28 flatter columns, 2 million rows | Over 15 s | 11.6 s |
| Close pairs differ in 2 of 20 columns, not 3 | A grid of parameters with measures | 51 queries, 3.7 s, no gain | 8 queries, 0.9 s |
| A pilot on 131,072 rows | The same | 0.9 s | 0.2 to 0.5 s |
| Witnesses before levels 0 and 1, for sparse columns ([removed](cold-pipeline.md)) | baskets, diagonal, rare flags | 82, 99 and 22 narrow checks | 9, 0 and 1 |
| No probes if the witnesses have left few candidates | thresholds | 1.7 s of search | 0.4 s |
| As many rounds as columns | One-hot, 100 levels | Over 12 s | 9.5 s on 2 cores |
| Reducers merge equal records | 50,000 rows, each 40 times | Over 20 s | 13.7 s, of which 2.3 s validate |
| A wide shuffle on one worker is charged no network | The same | 13 narrow checks | 5 |

- **One query** is a random minimal LHS that the cover does not refute, for one RHS. The worker groups its rows by a hash of the LHS, keeps the
  groups in which the RHS varies, and adds columns for as long as some group remains. It tries all columns at once and halves on failure,
  because most succeed. The hash of a set is a sum over its columns, so "all but one" costs one column.
- **Nothing is verified this way.** A witness is the agree set of two real rows, computed from their codes, and the shuffles still decide
  every item. Workers therefore keep no state, and may read only their first 4 million rows.
- **It must stop early on large results**, where a witness costs passes over the rows and the join kernel finds thousands in one. The signal
  is the distance of the pairs. A pilot of 8 queries without a close pair ends the search, after 20 to 100 ms.
- **Equal records** are merged on the reducers, since only they see all copies. One pair of equal records stays, so no agree set is lost. A
  32nd of the partitions decides whether the rest is worth it. The shuffles still carry every copy.

## Tried without gain

| Option | Result |
|---|---|
| Query only candidates of five or more columns, since short ones are few | Three tables timed out again. While the cover is weak, false candidates are short too. |
| Count a column as a difference only if no determinant of it differs | Six columns with 21 functions of each looked close, and took over 20 s of queries. It does not finish in 200 s without them either. |
| Give up on an RHS at its first distant witness | Left over 5,000 false candidates on the 28 skewed columns, where some maximal sets are distant |
| Preloading the slots of the hash table in blocks | 3.6 s against 3.3 s in queries, within the noise; kept, because 38% of the samples were in that table |

We had planned to sort the sample and compare neighbours, as HyFD does, and did not build it. One order finds the closest pairs only for its
last columns, so it needs a sort for each column, and the sample lacks the rare values.

## What is left

- Close pairs that no worker has among its first 4 million rows are left to the shuffles.
- Flags beside nearly unique columns with a few repeats have a large accidental result, with long left-hand sides in groups of most of the
  rows. 50,000 x 84 did not finish in 25 s.
- Versions of a row that differ in one or two of 40 skewed columns did not finish in 60 s at 200,000 rows, with several seconds for each round.
