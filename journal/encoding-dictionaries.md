# Partitioned dictionaries

## Problem

Ten columns of `planted` are text with millions of values: 165 bytes a row. They need exact codes without any process
holding a whole dictionary, in heaps from 48 MB up.

## Decision

A sender counting-sorts a segment of a column by partition, deduplicates each partition in a table that fits the CPU cache,
and sends the distinct values to the owner, which replies with their indexes. Small dictionaries and templates are merged by
one owner per column, so the leader receives only a summary of each column.

State is created by one request, and assigns codes only once the leader has confirmed its random id. A repeated request therefore cannot
silently replace a lost partition, which would give one value two codes.

## Measurements

The machine and its noise are described in [the staging entry](encoding-staging.md). One thread, ns per dictionary value:
restoring the bytes 7, partitioning 25, inserting 31, writing codes 3. Inserting took 51 before tables were presized and
comparisons made 32 bytes a step (ed558ec; the two were not timed apart).

Everything after the scan, for a 4-million-row shard on one worker with 4 threads, in CPU ns per value of the table: 40 to
44 before (e06030c) and 27 to 30 after (4978b6e), three warm runs each. Running large columns one after another on a single
worker lowered the peak reservation from 3.5 to 1.9 GB.

### Rounds

At first each dictionary was planned as if all its values were distinct, so at 20 million rows a node each column had its
own round and barrier. On 8 machines of 4 cores the encoding then took 37 s at 55 to 70% CPU, and sent 1.2 GB a node.
Now a HyperLogLog sketch bounds the distinct count, so that columns share rounds; the direct columns run beside them; and
file writes have left the compute threads (5bca36e). With two workers in one process the time did not change (3.3 s, 3.2 s
before), since there is no network to wait for. In a 48 MB heap, 1 million rows took 5.0 s instead of 8.8 s.

Two mistakes on the way. Presizing an owner's table by the number of incoming values exceeded the memory planned from the
sketch. And scaling a column's bytes by its distinct share is no bound if the rare values are the long ones, so the plan
uses the distinct count times the longest value.

### Compression

Deduplicated partitions of the ten columns, with a new context for each:

| Zstandard setting | Ratio | Compress, ns a byte | Decompress, ns a byte |
|---|---|---|---|
| Level -1 | 1.78 | 5.4 | 1.7 |
| Level 1, hash log 6, minimum match 7 | 1.90 | 3.9 | 1.3 |
| Level 1 | 2.33 | 5.3 | 1.7 |
| Level 3 | 2.41 | 9.2 | 2.1 |

Uncompressed, senders' deduplication leaves about 126 bytes a row to send (63 measured with two workers, which keep half).
By calculation, at 20 million rows and 110 MB/s, level 1 cuts the transfer from 23 s to 10 s for about the same CPU time. At
205 MB/s it is a tie, and on loopback a loss. Bandwidth per node falls with cluster size, so compression starts at 32
workers. That threshold is reasoned, not measured.

### Not built

Sending hashes first helps only columns that are nearly unique over the whole table. `planted` has one, of 13 bytes a value.

## Slow workers, barriers and CPU time

### Limits

On 32 machines of 4 cores, 20 million rows each, the phase took 34.6 s and 2,617 CPU seconds, and sent 0.95 GB a node. The
network needs 5 to 9 s for that, and the disk 12 s for 3 GB in the background. The CPU time spread evenly is 20 s, so the limit
is CPU, and then its distribution. `vmstat` showed six slow machines busy throughout, the others idle for a third of each round,
and all idle for up to 2 s while owners saved. The guess that collections dominated was wrong: their pauses were about 2 s.

### Changes

| Change | Gain by itself |
|---|---|
| A presized table with the header next to the bytes, reused buffers, 6 bytes of overhead for a sorted value instead of 20, and no deduplication of mostly distinct columns | CPU ns for each value of the table, medians of alternating warm runs in one process: 59.9 to 46.2 with six shards of the 4-billion-row table, and 31.2 to 22.8 with three shards of a 10-million-row one. None on a single worker at a million rows (28.8, 28.2). The parts were not timed apart. |
| Fewer partitions for workers whose scan was slow | Six processes, one at half speed, third and fourth job: 10.1 and 7.7 s without, 7.6 and 6.6 s with. The machine was busy, and the first design took 7.9 and 7.1 s there, so this is weak evidence. None with three workers, where the slow one compresses what it no longer owns. |
| The next round starts while owners save; one segment is partitioned at a time | Not timed apart |
| One request to each owner for all small columns, half as many owners, one inventory | By count, 32 shards of 20 small columns need about 290 requests instead of 900. With 32 processes on six cores, the time was lost in the noise. |

Together, on the same 32 machines: 27.5 s and 1,979 CPU seconds in one run, against 34.6 and 35.1 s. With three worker processes
at 3.5 million rows each, the first job's CPU time did not change.

### Left

The machines are 56% busy during the phase. For its first 5 s the slow ones encode their direct columns, which cannot move. A
third round in flight might fill more of their gaps, but a fault would lose it too. Zstandard is now the largest part, about 60 ns
of the CPU time for a dictionary value. A shared symbol table (FSST) would need no decompression, and was not built.

## Huffman codes, background writes and overlap

On the independent warehouse table (schema seed 3) with 20 million rows a machine, the phase took 20 to 27 s on 8 machines, at 45% CPU,
and sent 83 bytes a row. Three to seven columns of each schema need a dictionary: UUIDs, digests, free text and names.

Unless machines are named, the figures are for 5 million rows on 8 workers in one process, on a busy 32-core machine, in warm runs.

| Change | Gain by itself |
|---|---|
| One Huffman code for each column instead of Zstandard, and one bit in the reply for a new value | 84.5 to 45.1 bytes a row sent, and 88.6 to 48.5 saved. CPU time without a network is the same: 2,730 to 3,700 ns a row before, 2,710 to 3,210 after. The code costs a tenth of that, and saves as much in copies and tables. |
| 64 partitions instead of 512 for mostly distinct columns, and requests of 256 KiB | 2,710-3,210 to 2,220-2,590 ns a row. Thread switches had been a quarter of the profile. |
| Large files written in the background, with direct I/O | Not timed apart. On the machines, a byte written through the page cache had cost 10 ns of system time. |
| The three together, on 32 machines, one run | 16.9 s, 31 CPU seconds a worker, 49 bytes a row |
| Batches charged their likely memory instead of its bound, and the largest first | Not measured on machines. In the run above, the bound of one column (2.3 GB, for 1.0 GB used) had filled the budget of 2.6 GB, so columns ran one at a time, and the CPUs were idle at each of their barriers. |

Zstandard (last in 8763f08) also finds repeated substrings, which a code for single bytes does not: a column of URLs sends more now in
clusters of 32 workers or more.

Not built: fingerprints first, with a shard-local code for a value whose fingerprint occurs once. By calculation it would send about 15
bytes a row instead of 45. But a later snapshot must compare its new values with those local ones, whose bytes then are on no owner. That
needs a second saved copy on each holder, a protocol of three parties, and versions that exclude the shards that took no part. Denser codes
for timestamps were not tried either.
