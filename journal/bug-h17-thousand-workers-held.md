# H17, K23, K24: jobs on 1,000 worker processes

**Found by** an independent tester of the cluster (H17), and in [many-workers](many-workers.md) (K23, K24).

| Id | First seen |
|---|---|
| H17 | A job on a planted table of 5 million rows was `held` after 600 s, with other load in its last minutes. On a quiet machine it was exact in 209 s |
| K23 | A `natural` table of 100,000 rows was stopped after 921 s, at 25 of 30 pivots |
| K24 | With TLS, heaps of 36 MB were exhausted |

H17 repeated at the first attempt, on an idle machine. The driver's worker exited with an `OutOfMemoryError`, and the job was held for its shard. So was K23's table, with TLS and 64 MB.

## Causes

They come from three heap dumps of that worker.

| State | Heap for 1,000 workers |
|---|---|
| The inventory of an encoded table of 60 columns, with objects for each worker and column | 13 MB before it was complete, and 5 MB of replies |
| Connections | 3 MB; 16 MB with TLS, and more if requests overlap |
| The plan of copies, for 16,000 segments | 4 MB |
| Queued requests and their threads | 3 to 6 MB |

No budget counts these. An idle worker already has about 13 MB, of which 6 MB are the directories of its JAR files.
The copies start a minute after the encoding, which may be why H17 first needed other load.

**Wrong guess.** The first log showed a full pool, so we planned to charge connections to the pool. The dump of the next failure had 1 MB of blocks: the heap is too small without them.

## Fixes

- The inventory keeps five numbers for each shard and column in one array, and asks 64 workers at a time. The placement of shared files keeps only the shard indexes of each reply.
- `cluster start` lets a heap below 256 MiB grow by 96 KiB for each worker, and derives the pool from the heap without that.

Closing idle connections would cost 1,000 handshakes in each step. Sending the driver's requests through the relays would be a rewrite, and would leave the other state. Neither was built.

## Runs after the fixes

Single runs of 1,000 processes with `--worker-heap 36m`, on 32 cores and 125 GB. No worker exited or logged an `OutOfMemoryError`.

| Table | TLS | Other load | Outcome |
|---|---|---|---|
| `planted`, 10 million rows | No | None | Exact in 507 s, of which the ranking took 171 s |
| The same | Yes | Heavy | Still advancing when we stopped it after 25 minutes, past the 49th of about 109 shuffles |
| `natural` seed 2027, 100,000 rows | Yes | Heavy | All 33 pivots in 20 minutes, without a stall. It then ended `out_of_memory` in the listing, as it does on four workers with that pool of 13 MiB. See [H41](bug-h41-oversized-listing-loses-levels.md) |
| The same, with 1 GB for the driver's worker, at commit f9f93a93 | Yes | None | Complete in 623 s, with 1,968,094 keys and 178,042,215 dependencies. The checksum equals that of four workers |

The result does not fit a pool of 13 or 32 MiB, whatever the number of workers, so only the last run could list it.

## Tests

`EncodingInventoryTest` exhausts its heap without the first fix. `NodeJavaOptionsTest` checks the arithmetic of the second. No suite starts 1,000 processes.

## Cost

We expected that only the driver would use the added heap. The workers' median peak RSS was 135 MB, and the driver's 218 MB; on much earlier builds the worst was 108 MB.

**Left.** A worker that is started by hand gets no addition, and needs about 256 MB to drive 1,000 workers. That figure is calculated.
