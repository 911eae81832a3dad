# Staging and digit templates

## Problem

`snapshot create` must parse every file for its row count, and the first job needs codes. Parsing twice would read 10 GB a
node twice from a 250 MB/s disk. But which codes suit a column is known only after all shards have been read. And a
dictionary for every high-cardinality column would send most of the table over a network that costs 10 ns of CPU a byte.

## Decision

The scan keeps each block in the first of three lossless forms whose table has room: indexes of whole values, digit
templates with numbers, or raw bytes. A template column needs no dictionary, only the minimum and maximum of each template.

On one 4-million-row shard of `planted` at 4 billion rows, 29 columns stay values, 21 become templates and 10 raw. The
2,042 MB of CSV stage to 1,083 MB, and the codes take 919 bits a row. The price of templates is width: a timestamp takes 35
bits and a TPC-H phone number 38, where dense codes would take 27 and 18 or fewer.

## Measurements

All on a shared 32-core AMD EPYC VM with load averages of 20 to 80. Parsing alone varied from 4.4 to 14 ns a value between
runs, so only large ratios mean anything.

Staging alone, one thread, lower quartile over the batches, ns a value:

| Version | Values | Templates | Raw | All columns | Parsing in that run |
|---|---|---|---|---|---|
| General hash table, probed value by value (e06030c) | 31.2 | 38.5 | 10.9 | 30.4 | 5.0 |
| Word planes and a direct-mapped index | 7.9 | 18.1 | 7.9 | 11.5 | 4.7 |
| Plus a stronger slot hash and three more probes (ed558ec) | 5.2 | 16.1 | 6.8 | 9.3 | 4.4 |
| The same code in another run | 8.1 | 23.7 | 9.5 | 13.8 | 6.2 |

The first guess was 5 ns for the general table. It was six times that. `WordPlanes` transposes values of up to 31 bytes, so
that hashing, digit extraction and comparison are separate loops without branches. With one probe, some columns still
collided often and fell back to the general table (`origin_hub` took 27 ns, and 14 with the further probes).

The whole scan, with reading, checksum, parsing and garbage collection, on 4 threads, in CPU ns a value: 64 to 74 before
(e06030c) and 42 to 43 after (4978b6e), three warm runs each. The first run in a process took 74 and 59. The gap to the
single-thread figures is not fully explained. Two parts were measured: the C2 compiler used 4.4 s of CPU in a first run of
scan and encode, and without `-XX:+AlwaysPreTouch` the kernel's first touch of heap pages was 14 to 35% of all samples.

## Tried without gain

- CSV batches of 2,184 rows instead of 546: 14.4 against 13.8 ns.
- One stored block per batch instead of one or two per column (3683267) made no measurable difference in time. It is kept
  because the handles, about 100 bytes per column and batch, stay on the heap when the blocks are spilled.

Unpacking two or four codes per load took `readCodes` from 1.0-1.2 to 0.5-0.8 ns at 5 and 12 bits, and gained nothing at 22.

## Spilled shards

The dense table at 20 million rows a worker spills about 2 GB, more than the page cache keeps. Its encoding took 117 s, against
11 s at 6.25 million rows: the disks read 50 MB/s and the CPUs were idle. Each column of each batch of 550 rows was one random
read, under the file's lock. A stored run now spans a split of up to 8,192 rows, and five reads can be in flight. Three
encodings that each spill 0.9 GB made 103,000 read calls instead of 835,000. Without spilling, the CPU time is the same within
the noise (planted 40.2 and 39.7 ns a value, dense 59.6 and 61.4, lineitem 27.1 and 30.2).

## Further attempts on the scan

CPU ns for each value, six threads, medians of 7 to 11 alternating runs in one JVM on a busy machine:

| Change | planted | dense |
|---|---|---|
| Long values hashed without masks and compared with `Arrays.equals` (kept) | 42.7 to 44.3 | 92.6 to 76.0 |
| The parser's offsets in one array instead of two for each column (kept) | 44.3 to 40.8 | 76.0 to 75.4 |
| Batches of 200 or 3,400 rows instead of 546 | 40.5 to 44.3 or 47.5 | |
| Splits of 1 MiB instead of 4 | 40.5 to 40.0 | |

No part of the scan is above 15% of it. The largest is the probe of the value tables, at 5 ns; the same loop in C on a cached
table takes 1.3 ns.
