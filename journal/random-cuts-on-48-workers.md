# Lasting faults on 48 workers

**Question.** Does every kind of job end under cuts that last for the whole job, and what does one bad worker cost? The aim is at most 30 s plus 20%.

**Set-up.** 48 worker processes with heaps of 256 MB, each in its own network namespace, shared five cores of a busy machine. The table had 480,000 rows x 9 columns, with two replicas of each shard.
A profile with 48 reducers, a check, a listing and a join ran at once on a new snapshot, so that the encoding was under the fault too. The figures are seconds, of single runs. Every complete job had the answer of the run without a fault.

| Fault | Build | Profile | Check | Listing | Join |
|---|---|---|---|---|---|
| None | First | 16 | 6 | 8 | 4 |
| None | Final | 8 | 3 | 5 | 2 |
| One worker is cut from 32 others | First | 36 | 27 | 29 | 2 |
| The same | Final | 30 | 24 | 25 | 10 |
| One disk at 2 MiB/s | First | 19 | 6 | 9 | 3 |
| 20 random links drop one direction | First | Over 200 | 57 | 198 | 72 |
| The same | Final | 84 | 27 | 110 | 82 |
| 100 random links drop both | First | Over 200 | Over 200 | Over 200 | 122 |
| The same | Final | 143 | 101 | 98 | 67 |
| 250 random links drop one direction | Final | 99 | 201 | Over 240 | 157 |
| The profile's first driver loses all packets over 1,400 bytes | First | Over 120 | Over 120 | Over 120 | 12 |
| The same | Final | 56 | 49 | 51 | 21 |

The builds ran under different loads of other work, which explains the two rows without a fault. A disk has little to do at this size. With 6 workers and 3 million rows, the slow disk made the four jobs take
27, 17, 24 and 7 s instead of 13, 5, 12 and 3 s, and the encoding moved to replicas.

With 250 links, three jobs were `held`, with their cause, until their drivers had moved to a worker that reached all shards. The listing was running there, after its first retry, when the script ended it.
The final build lacks only the later rule that the driver controls an encoding after two aborted runs.

**What the first build showed.**

1. The cuts of each holder took their own failed read and probes, 7 to 30 s each, and the profile had 19 retries in 200 s. A failure at a second holder now has up to 4,096 further links probed at once, and no job needed over two retries
   (`CutLinkTest.findsTheCutsOfManyHoldersInFewRetries`). Probing all links at the first failure was rejected: one bad worker, the usual case, would cost every worker 47 connections.
2. [A wrong MTU](bug-h75-links-drop-full-packets.md) stalled the encoding, and a driver that could not fetch its job.

**What misses the aim.** A wrong MTU added 46 to 48 s. A badly connected worker that hosts the driver added 55 s to a join on four workers: the driver needs up to 20 s to notice, moves after 15 s, and the next one needs as long to notice that worker.
Under load, the transport waits for 20 s before it calls a link failed, and that is not shortened here. Above 64 workers, many cuts still take several rounds of probes.
