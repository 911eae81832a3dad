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
