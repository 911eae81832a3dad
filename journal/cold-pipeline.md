# The cold job: scan, encoding and single checks

## Problem

640 million `planted` rows on 32 machines of 4 cores took 47 s from Parquet, against a target of 40 s. The mean core was idle for half of
that, so the plan was to overlap the phases. Samples of each machine, one a second, showed something else. Machines differ by up to 2.7x, the
slowest of eight was about 85% busy, and every phase ends with a barrier. Overlap would gain little; less CPU time and fewer stalls gain more.

## Method

Single runs with fresh processes and dropped page caches, under a sampling profiler, without the startup caches. Every result equalled the generator's.
Schema seed 3 has the largest dictionaries of ten seeds; seed 7 has small ones.

| Build | Machines | Table | Total | Snapshot | Encode | Seed | Search | Rank |
|---|---|---|---|---|---|---|---|---|
| bb408be | 8 | Seed 7, Parquet | 31.1 | 12.6 | 4.2 | 5.7 | 6.5 | 1.1 |
| bb408be | 8 | Seed 7, CSV | 33.2 | 13.6 | 4.6 | 6.5 | 6.8 | 1.1 |
| bb408be | 32 | Seed 3, Parquet | 50.8 | 17.3 | 14.0 | 6.1 | 9.7 | 2.5 |
| About b604d39 | 32 | Seed 3, Parquet | 49.5 | 13.2 | 16.9 | 6.6 | 9.5 | 2.4 |

**The target is missed on this seed.** The second build had the compiler options on only half of the machines, and none of the changes that are
marked *local* below.

| Phase of the last run | Wall time | The mean worker's CPU time on 4 cores | Other limit |
|---|---|---|---|
| Snapshot | 13.2 | 6.2; the slowest scan took 11.5 | 3.4 GB at 1.6 to 5.4 GB/s: 2.1 |
| Encode | 16.9 | 8.0, without the tunnel | 1 GB sent at 180 MB/s: 5.4. 2.5 GB written at about 300 MB/s: 8, of which only evictions must be waited for |
| Seed | 6.6 | 2.8 | 8 B a row: 0.9 |
| Search | 9.5 | 4.5 | 24 B a row: 2.7 |

## Kept

CPU seconds of the mean worker are from the two runs on 32 machines. The changes were in one build, but each has its own frames in the profile.
*Local* figures are from one loaded machine.

| Change | Before | After |
|---|---|---|
| Parquet is read with direct I/O into a ring buffer | Scan: 33.5 s | 24.8 s |
| Less inlining and fewer loop optimizations on workers; 16 machines with and 16 without, in one run | Compiler: 12.5-14.6 s, encoding 20.5 s | 3.2 s, 24.0 s |
| The merge cache drops adjacent repeats first, and looks up without storing | Senders: 22.3 s | 19.2 s |
| Reducers keep the selected prefixes instead of decoding all again | 5.7 s | 4.6 s |
| A bitmap before the index of conflicts | 3.3 s | 2.8 s |
| Local: level 1 is tested on the whole sample | Seeds 9 and 11: 59 and 66 checks | 55 and 56 |
| Local: a Huffman table for two bytes | 1.5-2.3 ns a byte | 0.9-1.5 ns |
| Local: a near-duplicate must agree on 3/4 of the columns | `tpch_wide` and `dense`: 32 and 14 probes | 2 and 2; none of 18 `planted` tables of 20 to 120 columns needs regions, where one did |
| Local: a witness brings the equally close pairs of its rows | `diagonal` and `one_hot_wide`: 4,940 and 10,539 queries | 204 and 748 |

Three changes were not timed alone: Parquet tables in a worker's warm-up, grouping a Parquet dictionary's entries without store chains (2.0 s of the
profile before), and describing the columns in parallel.

**The seeding of sparse columns is removed.** It asked the workers for one witness for each nearly constant column. It was compared by counts in one process,
not on a cluster:

| Checks | With it | With the sample's test instead | And 256 values for few conflicts |
|---|---|---|---|
| `baskets` | 10 | 2 | |
| `rare_flags` | 1 | 17 | 2 |
| `nulls` | 18 | | 0 |

## Tried without gain

| Option | Result |
|---|---|
| Native Snappy, on half of the machines | The mean worker took 96.2 CPU s against 95.5, although Snappy is a third of the scan. |
| A merge cache that hashes only the fingerprint | A false dependency with few values evicted itself, and a pool of 3 MB overflowed. |
| Releasing staged numbers and templates once they are encoded | At a fifth of the size, 26 MB instead of 30 MB were written synchronously, and 5 MB if that step also counts as a dictionary batch. A fault would parse the files again. Not kept, and not tried on machines. |
| G1, locally, with heaps of 2.2 GB | 1.2 s of pauses on each worker, as with the parallel collector. Not tried on machines. |

## What is left

- **Full collections** of 0.2 to 1.0 s occur on one machine after another, and each stalls a barrier. Five or more fell into the 16 s of checks, and more into the encoding.
- **The pool overflows** on seed 3 while staged rows, codes and dictionaries coexist. The cores of all machines were then mostly idle for about 5 s, while the disks wrote.
- A dictionary with as many entries as rows proves a key, which is still checked.

## Shapes that cannot finish

`events` has at least 20 x 4^19 dependencies, since one column of each of 19 types determines the type. Its search ends after 2 s, and its listing cannot.
`flags_with_near_keys` has about 80 million dependencies of the form "one near-key and flags", by Knuth's estimator on 40 random paths for each pair of columns.
It does not finish in 25 s.
