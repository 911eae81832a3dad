# The scan's CPU time

## Problem

A worker with 4 cores scans 20 million rows of 60 columns, 10 GB of CSV. That took 20 to 22 s, about 65 CPU ns a value, and had become
the largest part of a cold job. The goal was 10 s, or 33 ns a value with all cores busy.

## Roofline

| Resource | Measured | For 10 GB on 4 cores |
|---|---|---|
| Disk, `O_DIRECT`, 4 MiB reads | 2 to 6.6 GB/s | 1.5 to 5 s |
| Disk through a cold page cache | 0.8 to 1.3 GB/s, mostly kernel time for new pages | 8 to 12 s |
| The sequential part: one copy and XXH3 | about 4 ns a value, from its share of a profile | about 5 s |
| Instructions | 2.56 GHz; about 6 instructions a ns in loops with loads and stores | 0.5 s for each 10 instructions a value |
| A dependent read beyond the L2 cache, on a loaded machine | 180 to 270 ns; 12 ns if independent reads overlap | |

We estimate about 120 instructions a value for reading, parsing, a table lookup and packing in scalar Java, or 6 s without any stall.

## Method

One file of 4 million rows of a warehouse table, with the cardinalities of 640 million, is scanned three times by 4 threads on 4 pinned
cores of an otherwise idle AMD EPYC with AVX2. Seven variants ran side by side. The figure is the process's CPU ns a value in the fastest
pass, over three runs. Rows are cumulative, and compare only within a series.

| Series | Version | Seed 1 | Seed 3 |
|---|---|---|---|
| 1 | Before (7f00b98) | 46.1-48.8 | 37.6-40.8 |
| 1 | Lock-free blocks, and the parser on masks | 35.0-42.3 | 38.5-41.5 |
| 1 | One fused loop from the text to the index | 41.0-44.0 | 33.7-41.6 |
| 2 | Before | 47.3-54.8 | 36.5-41.7 |
| 2 | Short loops in place of the fused one (kept) | 34.5-35.3 | 34.0-37.5 |
| 2 | The same with batches of 136 rows instead of 273 | 33.0-37.2 | 35.5-38.2 |

On a loaded machine with AVX-512 and two threads, `planted` went from 56-58 to 50-51 ns and `dense` from 73-77 to 55-65. Staged rows
shrank by 1 to 11%. On 32 machines, `snapshot create` took 15.8 s in one run of seed 7, where 8 machines had taken 20 to 22 s on seed 3.
**The goal is missed.**

## Each change

Shares are of a `perf` profile on the loaded machine, whose totals vary by 20% between runs.

| Change | Gain by itself |
|---|---|
| `O_DIRECT` for a large file that is not cached | System time for 2.1 GB: 1.4, 1.5 and 1.5 s, against 18.9, 1.7 and 3.8 s |
| Blocks appended to a reused buffer, statistics for each thread, no lock for known values | 60-68 to 55-59 ns |
| Separate masks for delimiters and other special bytes, and 12 offsets written without a branch | The record loop: 17% to 6.5%, but its first form cost 3.5% more in `getColumn` |
| A column's starts are the previous column's ends, and lengths come from a vectorized loop | `getColumn`: about 7% to 3.3% |
| Slots that hold their value, read in a loop of their own | Lookups: 19.5% of 58 ns to 13% of 35 ns, on different seeds |
| Runs of equal values over 32 bytes; one template for a block of equal lengths | Not measured alone |
| Packing and unpacking in groups of eight | Staged indexes to packed codes: 4.0-5.4 to 3.3-4.1 ns |

Direct reads leave the file uncached, so a second `profile` reads the disk again. A file of which four sampled pages are resident is read
through the cache. Linux hides residency from a process that cannot write the file; such a file is read directly from 1 GiB.

## Wrong guesses

- **Locks and garbage were not the cause.** One thread alone was as slow as four. Reads that miss the L2 cache were: a probe took 1.7 ns
  in a table of 4 entries, 5.8 ns at 128 and 13 to 17 ns above 2,048, and 1.5 ns when repeated at once. The text and the other 59 columns
  evict a table between two batches, whatever the batch size (68 to 1,092 rows).
- **One pass is not faster than five.** The fused loop had 55 instructions a value, C2 spilled its variables to vector registers, and few
  cache misses overlapped. Short static loops have 5 to 12 instructions each, and C2 vectorizes those without a table read.
- **Skipping the character-set pass** for chunks that the parser found to be ASCII gained nothing: one doubled quote forces the pass, and
  real text has one in every chunk. It was removed.
- **Splits of 1 MB** used less CPU on one seed and more on the other, and left cores idle.
- **The Vector API** was not tried. Finding special bytes is 3 to 6% of the scan.

## Many small files

The same million rows took 6.2 s as one file and 106 s as 10,000 (`profile --max-lhs 1`, 6 cores, single runs under load). Half of the
samples were in `StagingArea`, which searched all shards under its lock for each one. With a map, it took 43 s. Freeing the tables'
slots after the scan took the CPU time from 128 to 88 s, against 22 s for one file. The rest is the cost of
600,000 columns of 100 values: each has its own tables, none overflows to templates, and so every id goes through a dictionary.
Encoding adjacent small files as one shard would remove that.

## What is left

- Copies, from the read buffer to the split and from there to the stored block, are 10 to 13%. Table reads and loads from the text are 20%.
- A new JVM spends about 6 CPU seconds more on its first file. `Tier3DelayOn=1`, `Tier3DelayOff=0`, `FreqInlineSize=100` and
  `InlineSmallCode=1000` saved 3 of them at equal warm speed. Workers do not use them, since the search was not timed with them.
- The loop options of `profile` disable vectorization, and its warm scan takes 40-50 ns instead of 35-38; before, it took 44-58.
- The checksum of one file is sequential, so one file cannot occupy more than about 8 cores.
