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

## After the first pass

Flights takes 1.85 s where it took 3.06 s in the same series. About 0.4 s is the start of the JVM and the command line, 0.15 s the scan,
and 1.0 s the search. In a warm JVM the search needs 2.9 s of CPU, so about 1.0 s is the floor without a faster start or less work. The
compilers still take over a quarter of the samples, and the time of the seed phase varies between two trainings of the cache (0.11 to 0.20 s).

## Second pass: the whole process

The machine was again shared, and one build varied by 25% within a minute. Ratios are medians of alternating pairs, 5 to 15 of each
(3 on large tables), on the stated number of cores. Differences under 5% are within the noise.

A timeline of flights on 4 cores (`perf record`, by thread) had 0.30 s before the scan began, and then 4.7 s of CPU in compute threads,
3.9 s in C2, 0.9 s in C1 and 0.5 s in the driver's threads. The same job took 2.8 s cold and under 1 s as the sixth of one JVM.

Two facts from HotSpot's `compilationPolicy.cpp` and from measurement explain most of it:

- A method that reached C2 in training goes to C2 at its first counter notification, after 16,384 loop iterations. C2 spent 65 ms on
  `WaveAssignment.create`. The usual thresholds do not apply; only the notification frequencies do.
- Until then it runs at tier 2, whose loop counters all threads share. On 6 cores the wide shuffles take 1.7 s at tier 1 only, and 9.6 s at
  tier 2 only. So more threads do not help cold code: on 8 cores, 5 compute threads were as fast as 8.

### Kept

| Change, by itself | Cores | Table | Time after / before |
|---|---|---|---|
| The options of `profile` without annotations (`OptionGroup`) | 4 | iris | 0.73 (0.43 to 0.31 s) |
| One loop for each method of the shuffle, no routing for one reducer | 4 | flights | Narrow shuffles 0.59 to 0.51 s |
| No rank phase for a listing | 4 | flights | 0.09 s less; one build with the previous row, told apart by phase |
| No record `equals`, pattern `switch` or `Comparator.comparing` in the encoding | 6 | flights | 0.92; encoding 0.14 to 0.12 s |
| Notifications at 2^13 calls and 2^17 iterations, `Tier0ProfileDelayFactor=1` | 6 | flights | 0.95, and 0.87 of the CPU time |
| Fewer loop optimizations (five options) | 6 | flights, lineitem 0.1, dense 10,000 | 0.94, 0.90, 1.00 |
| | 6 | lineitem 1, planted 2 million, dense 1 million, uniprot-60, 30,000 x 91 | 0.95, 1.01, 0.98, 0.97, 0.97 |
| A small initial young generation, `GCTimeRatio=9` | 6 | flights, with 64 and 160 MB | 0.95 and 0.94 (ratios of medians) |
| | 4 | planted 2 million, with 64 MB | 0.89, and 3.2 GB resident instead of 4.4 |
| All JVM options together, with their own training | 6 | flights, lineitem 0.1, dense 10,000, adult | 0.81, 0.84, 0.75, 0.84 (ratios of medians) |

- **Annotations** cost a generated proxy class for each type, and method handles for the fields. The AOT cache holds neither.
- **Call sites.** The cache links lambdas and string concatenation, but not a record's implicit methods, pattern switches or serializable
  lambdas. Each took 3 to 10 ms, mostly on the driver's thread. `-Xlog:class+load` shows them as classes from outside the cache.
- **Higher notification thresholds were a wrong guess.** 2^15 and 2^19 gave 0.80 and 0.91 on 4 cores, and nothing on 8, where the longer stay
  at tier 2 costs what the compiler saves. 2^17 and 2^21 took 1.16 times as long on 8. The adopted values are neutral there.
- **Without unrolling, C2 does not vectorize.** We expected that to slow the large and the wide tables, and it did not. Workers keep the defaults.
- **The young generation** starts at 96 MB, between the measured sizes. `NewSize` also raises the maximum, and 160 MB would leave too little old
  generation on a machine of 512 MB. The options are left out if the user sets a heap size or a collector.

### Tried without gain

| Option | Result on flights |
|---|---|
| `AOTCompileEagerly` and `SkipTier2IfPossible`, with a thread that initializes the classes first | 1.01 on 4 cores, 1.05 on 6, 0.92 on 8 (0.78 on dense 10,000). The search gains what the scan loses behind the compile queue. It needs an experimental option and a class list. |
| The same, starting after the scan | 1.04 |
| A concurrent job on 64 or 6,000 rows, to link and compile ahead of the real one | 1.00 to 1.03 |
| C2 only for the validation package, by a compiler directive | 0.86 on 4 cores, where the thresholds gave 0.80. Large inputs would need another setting. |
| C1 only | 1.4 to 1.8: scan and narrow shuffles are a third faster, but C1 has no intrinsics for `Long.compress` and `Long.expand` |
| More compiler threads; one carrier thread; malloc tunables; huge pages | 0.98 to 1.15 |
| Wide shuffles only; no probes within pivots | 1.07; within the noise |

### 200 columns

The test table has 300,000 rows: 10 independent columns, 15 functions of them, and 175 renamings. It takes 3.6 to 4.6 s on 6 cores, of which
level 1 is a third and the scan a quarter. Each of k equivalent columns needs its own narrow stream, so level 1 sends 185 streams, 55 million
rows at about 120 ns of CPU each. A fifth of that is `MergeCache`, and the pilot wave makes the main one hash and gather its rows.

Unpacking and compacting instead of gathering, together with a `MergeCache` that flags before it compacts, changed nothing (level 1 in 1.37,
1.23, 1.58 s against 1.46, 1.28, 1.52 s). Not tried: check A -> B1..Bk in one stream, and each Bi -> A on its distinct records only.

### The peer

The FDHits port at commit `bbfd3bb0`, with its per-RHS searches spread over the threads and built with `-O3 -march=native -flto`, only counts
its dependencies. Keymine writes them and the keys to a file. Seconds on 6 cores, alternately:

| Table | Keymine | FDHits | Ratio of medians |
|---|---|---|---|
| iris | 0.26, 0.27, 0.30 | 0.02, 0.01, 0.01 | |
| flights | 1.51, 1.65, 1.56 | 3.17, 3.76, 3.15 | 2.0 |
| flights-3m | 1.12, 1.03, 0.98 | 5.77, 6.28, 8.15 | 6.1 |
| lineitem 0.1 | 1.55, 1.08, 1.38 | 15.66, 13.57, 11.54 | 9.8 |
| dense 10,000 | 1.01, 1.11, 1.25 | 22.97, 26.24, 35.86 | 23.7 |
| dense 30,000 | 2.14, 2.03, 1.77 | 230.89 | 114 |
| flight, 1,000 x 109 | 1.10, 1.12, 1.06 | 1.11, 1.04, 0.95 | 0.9 |
| uniprot-60 | 2.36, 2.46, 2.08 | 1.70, 1.59, 1.75 | 0.7 |

## 32 cores

The dense table at 1 million rows used 6 to 8 of 32 cores in its search, and took as long as on 8. In half of the 20 ms intervals of a
profile, at most four threads ran: the ends of 84 validation rounds, enumerations and shuffles, one after another. Seconds of the whole
process in three runs on an otherwise idle VM, whose host became busy during the second:

| Table, cores | Regions in turn | 3 [lanes](bands.md) | 8 lanes |
|---|---|---|---|
| dense, 1 million rows, 32 | 10.5, 9.5, 13.2 | 7.6, 7.1, 13.0 | 7.8, 6.3, 10.0 |
| The same, 8 | 10.3, 13.7, 12.6 | 7.5, 10.9, 10.5 | |
| dense, 100,000 rows, 32 | 3.2, 4.7, 4.4 | 3.2, 4.5, 3.9 | 3.0, 4.6, 3.8 |
| flights, 32 | 1.6, 2.2 | 1.8, 2.4 | 1.7, 2.4 |

A single worker now takes lanes from 16 MiB of codes, which excludes flights, and one lane for every four threads. The search then uses 9 to
15 cores. Garbage collection pauses take 1 s of that job, and 2.5 s lie outside the search.

## What is left

With the hash-join validator, flights takes 0.70 of its time before this pass, and misses the target of a third of the peer's. C2 still takes
over a second of CPU, and the compute threads spend about half of theirs in code that it has not compiled yet. JDK 25 caches no compiled
methods; a cache that does would remove both. Creating the JVM takes 0.1 s, mostly to load and link 3,400 cached classes.

On uniprot-60 (1,000 x 60) Keymine is slower than the peer.
