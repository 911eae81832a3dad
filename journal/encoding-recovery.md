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
