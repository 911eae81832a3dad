# Recovery of an encoding

## Problem

An encoding was one transaction with one id. Any fault discarded it on all workers: one kill took the phase from 50 s to 76 s on
real machines. A lost encoded shard cost a new scan and encoding of the whole snapshot, and a lasting cut between two holders
blocked the run.

## Options

| Option | Verdict |
|---|---|
| Keep the other workers' codes, and redo the lost shard whole | Saves CPU but little time. The restarted worker's own scan and encoding are the critical path, so its own progress must survive. |
| Write the staged shard to disk | Not built. It is 5.4 GB a worker, 22 s at 250 MB/s, on every run and for a gain of about 12 s after a crash. |
| Keep the run alive and replace the worker in it | Not built. The leader is a worker too, so recovery from the disks is needed anyway. |
| Seed a lost partition with the survivors' (value, code) pairs | Not built. It needs a barrier and tables with holes. Values that only the lost shards had still get new codes, so an old copy that returns could disagree with a new one under the same id. |
| Version each column, store columns step by step, save finished dictionaries | Chosen. |

With the chosen design no state of the leader matters, and the commit, the verification round and the sealing round are gone.
A lost partition is built again from empty by all shards, which is what a further wave already did.

For cuts, moving the partitions to other owners fails with two workers and discards work. A relay keeps the run going, and the
driver is known to reach every holder.

## Measurements

`planted`, 10.5 million rows, three worker processes on two pinned cores each, with TLS and compression, on a busy machine. A
worker is killed about 70% into the encoding. Seconds of the phase `encode`, old (2026698) and new (ba4ea3b) alternately. Every
result was exact.

| Fault | Old | New |
|---|---|---|
| None | 5.4, 5.9, 6.0 | 5.0, 5.1, 5.5 |
| Restart with the disk, less the time until the worker had registered | 18.5, 19.1, 20.5 | 9.8, 11.2, 12.2 |
| A replica takes over | 12.1, 12.2, 13.6 | 10.2, 11.6, 12.4 |

After the restart, 55 or 56 of the 60 columns were kept. At this size much of the remaining cost is the new process's cold JIT
compiler. The takeover gains little: with three workers a third of all partitions and small dictionaries is lost, and the
replica's holder still has a whole shard to encode.

On 32 machines at 20 million rows each (7680b2c), one run each: a worker and the leading coordinator killed 22 s into the
encoding took the phase from 32.6 to 49.0 s, and the job from 88 to 109 s. The restart and the scan of four columns took
12.7 s, and the rest was the two rounds in flight.

## Left

- The other workers wait while a restarted one scans. They could encode meanwhile only as far as their dictionaries fit in
  memory, since none can be closed without its values.
- Files are not synced. After a power loss, a damaged one is found by its checksum and costs as much as a lost one.
