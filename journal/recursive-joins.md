# Joins on skewed and correlated columns

## Problem

The [first joins](join-validation.md) were fitted to `dense`, whose columns are nearly uniform. The `natural` warehouse tables have
Zipf columns in hierarchies, and header columns that 3 to 8 rows share. On 2 million rows of seed 1, one round of 880 candidates took
21 s on 8 cores, or 80 microseconds a row, and the job had reached pivot 28 of 55 after 100 s. Two things failed by design:

- A key's pairs come mostly from a few frequent values. When they exceeded the estimate, all rows went to the trie for that key.
- The bitmap filter saw 24 columns, and assumed that any selective RHS differs. These tables have 50 columns that often agree.

## Design

| Part | Job |
|---|---|
| `JoinNode` | Candidates with a common path, and their keys for each class of group sizes. A key's buckets of over 16 rows are the groups of a child node, so only frequent values pay for long keys. |
| `PairFilter` | Compares the words with LHS columns, and looks the set up in a cache. Columns of 9 bits of surprisal in all count as equal on the left, so that many pairs share an entry; the entry says which of them may be violated. |
| `CandidateIndex` | Answers the cache's misses, up to 2% of the pairs |
| `ColumnView` | Numbers up to 63 columns of a round, so that wide tables take the same kernel |

A group that is constant on further columns gets a node of its own. A candidate whose LHS is constant in a large group still goes
to the trie, which is linear in the rows.

## Measurements

One process on 4 cores of a busy machine, single runs, which vary by about 15%. `natural` is seed 1, 2 million rows, `--max-lhs 4`.
Seconds are those of validation; counts are in millions.

| Setting | `natural`: seconds, pairs, index searches | `dense-2m`: seconds, pairs |
|---|---|---|
| The first joins | 436 CPU seconds for the whole job, against 232 | 17.5 |
| A pair costs 2.5 hashed rows, 6 assumed bits, buckets of 16 | 29.1, 811, 8.8 | 24.0, 896 |
| A pair costs 6 | 26.0, 864, 9.1 | 22.2, 783 |
| And buckets of 32 | 29.7, 1,266, 10.0 | |
| And buckets of 10 | 23.6, 658, 8.4 | |
| And 10 assumed bits | 21.4, 859, 4.6 | 20.2, 780 |
| And chunks of half the size | | 22.6, 777 |
| And caches of 2 MiB instead of 16 | | 18.2, 623 |

We kept a pair cost of 5, 9 bits, 16 rows and 4 MiB. On `dense` the new kernel alone is thus no faster than the bitmap.
[Bands](bands.md) has the quiet timings of both changes together.

| Tried | Result |
|---|---|
| A cache entry that only says keep or drop | 39% of the pairs of `dense` passed the first step, because the assumed columns are also right-hand sides. With the violated columns in the entry, 18%. |
| A branch-free loop over the shared cache | The lookups were 13 to 15% of all samples, since the hot entries are spread over megabytes. A cache of 32 KiB for each thread now answers about three quarters of them. |
| Dropping pairs that agree on a more selective column, which needs the pivots in descending order | Written for the rows of one header, and removed unmeasured: the counters showed that the first step already drops those pairs. |

## What is left

A pair costs about 10 ns in comparisons, mostly cache misses in a chunk of 1.3 MB. Groups above a chunk are split by one column at a
time, with a random access for each row and split: a group of 5 million rows took 8 s on 4 cores. The trie's pair scan now serves
only small rounds; whether it still wins there was not measured.
