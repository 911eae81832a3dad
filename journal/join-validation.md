# Hash joins instead of the prefix trie

## Problem

Validation took 41 of the 56 s of the search of `dense-8m`. The [trie](pair-filtering.md) refines the rows by every prefix of every
candidate, and a pair that passes its weight test costs a search of the trie.

## Design

A pair that refutes a candidate agrees on every subset of its LHS. So it is enough to self-join the rows on a family of *join keys*
such that every LHS contains one. Unlike prefixes, keys are chosen freely: 30 to 150 cover the up to 95,000 candidates of a pivot.

| Part | Job |
|---|---|
| `AgreementModel` | Estimates from 2,048 rows how many pairs a key gives, with pairwise correlations |
| `JoinKeySelector` | Greedy weighted set cover, for each class of group sizes |
| `SignatureLayout` | Packs a row into three words |
| `HashJoiner` | Chains the rows of a chunk by key, and lists the pairs of each chain |
| `RefutationFilter` | A bitmap of 2 MiB over the agreement of 24 columns, closed under supersets. One lookup drops most pairs. |

The other pairs get their exact agree set, a cache lookup, and then the trie. Candidates with many pairs, such as true dependencies,
and keys that give more pairs than estimated go to the trie validator, which is linear in the rows. So do small rounds, and tables of
more than 63 column classes.

## Measurements

8 cores of a 32-core AMD EPYC VM whose other cores were busy (load 23 to 37). `keymine profile --format canonical`, alternately, with
equal output checksums. CPU is user plus system time of the whole process, in microseconds a row. `TRIE` is the same build with
`-Dkeymine.validationMethod=TRIE`.

| Table | Kernel | Seconds | CPU a row | Validation, seconds |
|---|---|---|---|---|
| `dense-1m`, CSV | Before this and the [enumerator](enumeration.md) | 12.9, 13.5, 13.2 | 69, 70, 71 | 4.6, 4.8, 4.9 |
| | `TRIE` | 12.0, 11.4, 12.4 | 68, 64, 67 | 5.3, 5.0, 5.0 |
| | Joins | 10.3, 10.3, 10.2 | 53, 51, 52 | 3.3, 3.2, 3.4 |
| `dense-8m`, Parquet | `TRIE` | 75.4, 66.5, 75.8 | 63, 56, 64 | 54.7, 46.8, 54.5 |
| | Joins | 44.7, 44.2, 45.5 | 34, 34, 35 | 24.2, 21.8, 25.1 |

Validation seconds include partitioning and GC pauses. CPU time depends on the other cores' load. At a load of 14, the first build
took 59, 55 and 55 microseconds a row of `dense-1m`, and a later one, which also has faster encoding and shuffles, 39.3, 40.9 and 39.2.
`bin/benchmark dense-1m`, which counts only the job's phases, then gave 38.1, 36.9 and 37.1.

Tables that were not used for tuning, validation in milliseconds, best of three in a warm JVM:

| Table | `TRIE` | Joins |
|---|---|---|
| `random-1m`, 16 columns of 8 values | 535 | 151 |
| `random-1m`, Zipf / even | 429 / 285 | 286 / 230 |
| `random-500k`, 30% in all columns | 216 | 142 |
| nycflights13 flights | 325 | 284 |
| `lineitem-0.3` | 321 | 296 |
| `random-100k`, 24 columns of 12 values, 879,000 left-hand sides | 894 | 1,090 |
| flight, 1,000 rows | 58 | 77 |

Because of the last two, a round now needs 262,144 pairs, and 8 more for each candidate, to be joined.

## Options

One round of each of 23 pivots of `dense-8m` was replayed on about 800,000 rows. Counts are for each row, summed over the pivots.

| Choice of keys | Rows hashed | Pairs filtered | Exact agree sets |
|---|---|---|---|
| Each key within the lightest uncovered LHS | 813 | 533 | 83 |
| The same, and then each key replaced by a cover of what only it covers | 929 | 412 | 77 |
| Three such passes | 961 | 407 | 77 |
| One pass, keys not tied to the lightest LHS | 1,028 | 361 | 79 |
| The same with shorter keys (`MAX_CHEAP_KEY_LOSS` 0.7); kept | 833 | 406 | 72 |

The times below are CPU microseconds a row of the replay, from single runs that vary by 10 to 20%. The trie took 29.2.

| Change, by itself | Result |
|---|---|
| A model for each class of group sizes, not one for the round; kept | Under `p_comment`, 82 -> 37 pairs a row. Small groups are one part each, which made all part columns seem equal in large groups. |
| Reading the signatures of a large group's chunk without copying its records; kept | 12.7 -> 10.6 |
| A loop for each signature word; kept | The fused loop spilled registers. The filter's share of the samples did not change measurably. |
| A branch instead of a branch-free append for pairs that pass | No change. We had suspected stalls on store addresses. |
| Separate loops for chaining rows and listing pairs | 13.0 -> 14.0 |
| 8 hash slots a row instead of 4 | 9% fewer pairs, the same time |
| Chunks of 4,096 to 32,000 rows | Within the noise |
| A filter of 8 MiB | No fewer exact agree sets, because the wider signatures must be truncated |
| `-XX:UseAVX=2` | 13.0 -> 15.0 |
| No slices of the first wave, whole `dense-1m` | 32 rounds instead of 82, CPU within the noise |

With the first selector, a row was hashed 717 times at 1 million rows and 708 times at 8 million: larger tables have longer
candidates, which are easier to cover.

## Roofline and what is left

At roughly 16 instructions a hashed row, 50 a pair and 170 an agree set, the kept counts are 46,000 instructions a row, or 4.4
microseconds at 2.6 GHz and four instructions a cycle. The validation package takes 12 at both sizes.

The target of 40 at 1 million rows is reached with no margin. On the busy machine, a profile of 49 CPU seconds has validation 11.8, the JIT compilers and the interpreter
9.7, encoding and decoding 6.6, the shuffle 5.1, the lattice package 4.9, and the operating system and GC 4.6. Most exact agree sets are
of pivots such as `p_retailprice`, presumably for two rows of one part, which the filter cannot drop because it assumes that a selective RHS differs.
