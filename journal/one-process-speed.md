# Correlated columns and the cold JIT

## Problem

`profile` of nycflights13-flights (336,776 x 19) took 2.2 to 3.4 s on 8 cores, against a target of 1.1 s. Validation was 60 to 70%
of the job. Counters showed about 110 million refined rows in groups of 10 on average, 22 million agree sets for own items, and 13
million compared pairs, of which 9 million passed the weight test: correlated columns defeat that test. The compilation log showed
`validateDescendants` deoptimized twice, and one C2 compilation of it took 0.5 s while eight threads ran its profiled code.

All times are whole-process seconds on 8 pinned cores of a 32-core AMD EPYC VM, alternating between the two builds. Other work kept
the load average at 25 to 700, and one build varied by 30% between series, so compare only within a row.

## Kept

| Change, by itself | Table | Before | After |
|---|---|---|---|
| Constant columns of each group | flights | 2.86, 3.02, 3.00 | 2.56, 2.38, 2.03 |
| `AgreeSetCache` | lineitem, scale factor 1 | 6.20, 6.02 | 5.37, 5.04 |
| | flights | 1.96, 2.02, 2.08 | 2.00, 1.85, 1.98 |
| `FreqInlineSize=100 InlineSmallCode=1000` | lineitem, scale factor 1 | 5.37, 5.04 | 4.97, 3.99 |
| | dense, 1 million rows | 11.82 | 10.84 |
| Larger and skewed training tables | flights | 2.03, 1.89, 1.67 | 1.56, 1.77, 1.68 |
| Trie descent through set bits | dense, 1 million rows | 9.98, 10.97 | 9.77, 9.98 |
| | dense, 100,000 rows | 3.09, 3.28, 2.97 | 3.27, 3.14, 3.10 |
| `--keys-only` verifies only equivalences | planted, 2 million rows | 4.37, 4.21, 4.11 | 3.85, 3.97, 3.87 |
| | 3 million events, 16 columns | 1.64, 1.79, 1.97 | 1.37, 1.73, 1.63 |
| | 200 columns, most derived from 10 | 5.02, 4.04, 4.19 | 5.11, 4.33, 4.51 |

- **Constant columns.** One pass over a group gives the columns on which all its rows agree. A child is skipped if all right-hand
  sides of its subtree are among them, the group is copied if the child's column is, and an own item needs no pairs unless it fails.
- **The cache** holds agree sets that were tested against the whole trie, so it works at every node. It is limited to 24 columns, a
  guess that was not tuned. We expected the gain on flights. It came on lineitem, where known witnesses were inserted again and again.
- **Inlining.** A list of ten `dontinline` commands for the validator took flights from 2.56, 2.38, 2.03 to 1.92, 2.18, 2.09. The two
  global limits gave 1.75, 1.79, 1.89 where the list gave 2.00, 1.85, 1.98, and name no methods. Workers keep the defaults: their long
  runs were not measured with the limits.
- **`--keys-only` is a trade-off.** Unverified dependencies no longer shrink the wide records or tighten the weight test, which costs
  about 7% on the 200-column table. Equivalences must stay: that table's 1.4 billion keys fit in memory only over merged columns.
- The last two changes were in one build, and are told apart by workload. The descent took validation of a million rows from 4.6 to 4.0 s.

## Tried without gain

| Option | Result |
|---|---|
| No uncommon traps (`PerMethodTrapLimit=0`), 6 or 9 compiler threads, `LoopOptsCount=5`, `LoopMaxUnroll=4` with AVX2, `Tier4LoadFeedback=100` | Within the noise on flights |
| `FreqInlineSize=60 InlineSmallCode=500` | 1.79, 1.87, 1.75 against 1.56, 1.77, 1.68 |
| C1 only; no on-stack replacement | 2.7 to 3.3 and 2.8 to 3.6, against 1.8 to 2.1 |
| Huge pages with an initial heap of 10 GB | Long strings 1.29 against 1.67, but flights 2.48 against 1.85, with four times the system time |
| `AlwaysTenure` | 4 to 5% on long strings and lineitem; not adopted, because it would promote shuffle buffers on long jobs |
| Training on 2 processors, without the `--keys-only` run | 2.25 against 1.92, presumably because fewer methods reach C2 in training |
| Training with `-Xbatch`, or with lower C2 thresholds | Within the noise |

Training on all 18 processors took 180 s of CPU, and on 8 about 50 s, for the same time on flights.

## What is left

Flights takes 1.85 s where it took 3.06 s in the same series. About 0.4 s is the start of the JVM and the command line, 0.15 s the scan,
and 1.0 s the search. In a warm JVM the search needs 2.9 s of CPU, so about 1.0 s is the floor without a faster start or less work. The
compilers still take over a quarter of the samples, and the time of the seed phase varies between two trainings of the cache (0.11 to 0.20 s).
