# Slow holders

## Problem

A worker's speed was measured only in scans, which send nothing. Two things in the trace of a run on 200 machines showed that this was wrong in both directions.

- One host took 90% of a holder's CPU time for 20 s. Every task needs a slice of every holder, so nearly all reducers waited, although two other workers had its rows.
- In the late pivots, up to 86 of the 200 workers counted as slow, and about half of their rows moved. A scan waits for the threads that search, so it mostly measured who had a large task.

## Design

| Decision | Reason |
|---|---|
| A reducer reports the bytes and the time of each slice | That is the delay that matters, whether the processor or the link causes it |
| The pulls of 2 s count as one step | With one step for each task, 200 concurrent tasks would age the average 200 times too fast |
| A small slice may take as long as the median one | Otherwise the fixed latency makes a new worker slow for good |
| A slow worker must be on time for its size | Otherwise it looks healthy as soon as it has lost its rows |
| The limit is relative to the slowest worker but a fifth | If many are slow, they are busy |
| Open stages are not packed again when a slow holder's rows move | That was built (51e8664a), and had no measured gain. The old outputs keep their row copy, so the new ones go to disk whole, which [helped to fill it](time-at-full-size.md#a-full-disk) |

Not built: racing each pull against a copy. A copy has no sorted run of the stage, so it would first have to pack one, which took about 2 s at full size. Packing again does the same once for all tasks.
It reacts after one step of pulls and one round of the copier, so up to about 10 s are still lost. No run on separate machines has shown that path yet.

## Measurements

16 workers with one pinned core each, `natural` seed 8801, single runs. The slow link has 6.9 MB/s each way.

| Rows | Build | No faults | A worker at 1/4 | A slow link |
|---|---|---|---|---|
| 4 million | Scans only | 80.7 s | 89.5 s | 80.7 s |
| 4 million | With the times of pulls, but without the last two decisions | 82.7 s | 95.4 s | 79.0 s |
| 18 million | All | 151 s (first job) | 159 s | 162 s |
| 30 million | All | 184 s | 219 s | |

**The times of pulls gained nothing here.** Both builds found the slow link by the same scan at 14 s, probably because a scan's replies queued behind the copies. Our guess that the slices of a slow holder cause the cost was wrong for a worker that is slow from the start.
Without faults, the earlier rule took three or more workers for slow, and the new one at most one; on 32 machines whose hosts took CPU time, up to five.

The cost lies before the rows have copies:

| 30 million rows | Encoding | Seed, level 1 and rules | Until the first pivot | Pivots | Listing and ranking |
|---|---|---|---|---|---|
| No faults | 5 s | 15 s | 9 s | 142 s | 13 s |
| A worker at 1/4 | 17 s | 37 s | 10 s | 140 s | 15 s |

Only that worker has its files, and until its copies exist, at 29 s, only it has its codes. Reaching 15% needs either a shorter start, or copies that leave a slow worker before level 1 takes its core.

### The first copies as a measurement

A trace of four workers showed what the slow one did in those seconds. It sent its second copies for 7 s while it received two tables' worth of others', and then its third ones for 4 s, since a whole shard is the preferred source.
The seed's requests waited behind them. Those requests record no times, so the worker was found slow only by level 1, 17 s after the encoding, which it then sorted with all its rows.

Every source sends its first copies at the same time and without a rate limit, so they are a scan, and now count as one. A change of the slow workers also starts a round at once, instead of within 5 s.
In `MachineLossTest`, the slow worker then sends at most 4 of its 16 third copies, and all 16 without it. The encoding's steps were not used: each waits for the slow worker's dictionaries, so all workers look alike.

### A silent machine

The trace of [the cut link](exchange-on-32-machines.md) has two stalls. The first, of 6.5 s, is the detection. Then a stage that had had no task running started 60 on the lost holder's output. They took the slots of all reducers for another 5 s, until their own timeouts.
A stage now checks its holders before it starts a task. In `StragglerTest`, 36 tasks started after the driver knew of the failure, and now at most the 9 that can be on their way. This has not been timed on separate machines.

### A restart

In a trace of four workers, the processes took 7 s to start, and the new driver 15 s until its first task, on a loaded machine. It spent 4.7 s of those on its checkpoint: each run of the cover was small enough for the list of new sets, which compacted them all again.
A large cover is now restored as runs. The rest is the sample, the plans and the row copies, on code that is not yet compiled.

A finished background pass is not repeated, only listed again. An unfinished one is, apart from its nearly true rules and what the finished pivots spare it: its routes' sets are in a fork of the cover, which no checkpoint has.

### With those three changes

[Performance](../docs/performance.md#lost-slow-and-replaced-workers) has the runs of 32 million rows. The changes were timed only together. They replaced these:

| Scenario | 30 million rows | Against no faults | 18 million rows |
|---|---|---|---|
| No faults | 184 s | | 151 s, as the machine's first job |
| One worker lost | | | 128 s |
| Two replaced in turn, with the driver | 189 s | 1.03x | 145 s |
| One at a quarter of its speed | 219 s | 1.19x | 159 s |
| One with a slow link | | | 162 s |
| All 16 replaced after SIGTERM | | | 170 s |
| Every process restarted at 70% | 217 s | 33 s more | 166 s |

The slow worker was found 5 s after the encoding, and its search started 23 s late, against 34 s before. The slow link's started 34 s late: level 1 shares that link with the first copies, in both directions. The restored driver's seed took 1.8 s.
The baseline is again too slow, although the memory had been touched, so that explanation is incomplete. A second series of 35 million rows had a job without faults beside the others, but the host withheld up to a quarter of the CPU time.
Three of its six jobs exceeded our limit of 330 s, one of them without faults, and the others took 262 to 303 s with equal checksums. Whether a slow worker or link costs under 15% is therefore still open; the late starts alone are 12 and 18% of 190 s.

**A wrong baseline.** The first job on a fresh virtual machine took 151 s, and a later one that lost a worker 128 s. We suspect the first touch of its memory. The runs of 30 million rows follow a step that touches it, and the ratios of the others are too low by up to a fifth.
