# Long jobs outlive machines

## Problem

In a 45-minute run on 32 machines, two were lost. Each held the job until its shard was restored, the first for 333 s. One link at
200 Mbit/s made another job three times slower, because the only copy of a shard sets the pace of every shuffle. A lost or slow machine
should cost at most 20%.

## Options

Only the last was built. The other figures are calculated, for workers with 10 GB of input, 1.5 GB of codes and a disk of 24 GB.

| Option | Cost |
|---|---|
| Copy the input files | 10 GB more on each disk. A loss also loses dictionary partitions, so every worker parses its files again |
| Copy each encoded shard to one other worker | That worker then sends twice the rows, and every shuffle waits for it |
| Parity across workers | Little disk, but a loss reads a whole stripe before the job goes on, and a slow worker's rows cannot move cheaply |
| Copy 16 row ranges of each worker to 16 others | 1.5 GB more on each disk. A loss adds 6% to 16 senders |

- A segment is a range of row indexes, and not of chunks, because two encodings of one shard may cut their chunks differently.
- Its id fits the `int` that requests already had for a shard, so no shuffle protocol changed. Only the next night's join, which
  tracks progress within a shard, had to learn of segments.
- Dictionaries are not copied: the search compares only codes. So nothing can be encoded again while a shard's file is lost.
- Nothing about the copies is in the Raft log or in a checkpoint. Drivers ask the workers, and heartbeats tell the leader.

Checkpoints used to be reclaimable memory with a lifetime of 15 minutes, so a job with large shuffles and long steps was the least
likely to have one. They are files now.

## Measurements

Single runs on 20 cores with a load average of 30 to 70 from other work, so the times are rough. 8 worker processes with one thread
and 1.2 GB each; the `natural` warehouse table of schema seed 77, 8 million rows by 50 columns, `--max-lhs 7`. All three runs gave the same
result checksum, for 48,150 keys and 9,504,727 dependencies.

| Fault | Time | Observed |
|---|---|---|
| None | 128 s | 128 segments were copied by second 71 |
| The driver's worker killed at 72 s, and another one stopped for good at 82 s | 170 s | Never seen `held`. All rows were on two workers again 9 s and 13 s after the losses |
| One worker stopped for 75 of every 100 ms, throughout | 151 s | Once copied, its rows fell from 999,154 to 249,789 |

These losses took a quarter of the workers from a job of two minutes. They do not show the cost of one machine in 32.

## On 12 machines

`natural` seed 2027, 18 million rows, on three groups of 12 cloud VMs of 4 cores, with copies after 20 s. Single runs; each row compares runs on the same machines.
Four of the nine runs had [wrong codes](short-copies.md) for a few thousand rows of one column, marked *. The five others gave one checksum.

Reducers used to get equal bytes, and a lane held its memory on all of them until its slowest had finished. They now get equal work, release their rows
one by one, and are not raced merely for having more work. These changes were timed only together:

| Group | Main pass, before and after | Busy cores in it | Backups started |
|---|---|---|---|
| 1 | 130 s, 119 s | 79%, 85% | 14, 0 |
| 2 | 130 s*, 121 s* | 84%, 85% | 8, 0 |
| 3 | 126 s, 124 s | 82%, 84% | 7, 0 |

With 1.5 million rows a machine, memory never limited the lanes. With pools of 1.5 GB it did: the job took 167 s before and 145 s after, with 67% and 84% of the
cores busy in the main pass. Those two runs had different machines and the corrected codec, and both gave the checksum of the five.

| Fault | Whole job | Without the fault | Cost |
|---|---|---|---|
| A machine destroyed after 65 s | 175 s* | 168 s | 4% |
| A worker limited to one core | 211 s* | 168 s | 26% |
| A link at 200 Mbit/s | 231 s | 168 s | 38% |

The last two miss the target in a job of three minutes. With the slow link, 28 of the 63 s were lost before the first pivot ended, when few copies existed. Later, the slow
sender's estimate twice rose above 60% of the median, which gave it all its rows back. No job of ten minutes was measured.

## What failed

- With replicated files, one survivor of 32 got 12.5% more rows, not 6%. The balancer stopped at its tolerance and took the first target
  that was any better. It now unloads down to the mean, and first uses targets that are below it.
- A very slow sender lost all its segments, and so was never measured again. The estimate of an idle sender now doubles for every 30 s
  that the others send.
- The ranking read column shapes from the file of the largest shard, which may be the lost one. It takes the largest that remains.
  Segment boundaries also change which adjacent rows are sampled, so estimates for the ranking may differ after a loss. Items do not.
