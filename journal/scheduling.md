# Scheduling drivers and detecting failures

## Problem

The leader must start a driver within tens of milliseconds of a submit, follow 1,000 workers on under one core,
and notice a dead worker in seconds without false positives on a loaded machine. A change of leader must not
restart a driver. A driver's memory need is unknown until its search ends.

## Design

Only the chosen options were built. The alternatives were rejected by reasoning, and have no numbers.

**One long poll per worker.** The leader answers a heartbeat after 1 s, or as soon as the worker's assignments
change. The reply lists all drivers that the worker must run, and the worker reconciles. Start, cancel, preemption and
recovery after a change of leader are then one mechanism. Separate start and cancel requests would each need retries,
ordering and a resynchronization for a new leader; plain polling would add half an interval to every job.

**A probe before a worker is declared dead.** A fixed heartbeat timeout is either slow for a crash or wrong after a pause of
the leader. So an overdue heartbeat only triggers a probe: a refused connection fails at once, and a silent peer after the
transport's timeout. A heartbeat counts only if the worker received the previous reply, which covers one-way cuts.

**Membership on demand.** A worker receives no addresses until it first needs a peer, and deltas from then on. Broadcasting
each registration would send 500,000 entries while 1,000 workers start.

**Slots, with a retry in a larger share.** The column count is a poor predictor of a search's memory, so it only selects the first
share. A job that exhausts one slot restarts with three, and its partial result is kept in case the timeout passes first.
Otherwise the load at submit time would decide whether a job completes.

**The leader pulls the result.** The driver keeps the encoded file in memory and sends the first MiB with its commit request. A
small result takes one round trip, and neither side has an upload session or a scratch file to clean up.

## Measurements

Separate processes on loopback, on a 32-core machine whose load average from other work was 45 to 68. Single runs
unless a count is given.

| Case | Result |
|---|---|
| Submit to `complete` over HTTP, 8 rows; 3 coordinators, 4 workers, 8 cores; 60 jobs | p50 35 ms, worst 48 ms; 26 ms of the p50 outside the driver's phases |
| The same just after the cluster's start | p50 98 ms, worst 275 ms; 73 ms outside the phases |
| 100,000 x 20 (the first columns of `dense`), encoding included; 5 new snapshots | 0.42 to 0.51 s |
| The same as the first five jobs of a new cluster | 3.3, 1.6, 1.7, 1.1 and 1.6 s, of which the driver's phases took 2.9, 1.5, 1.6, 1.0 and 1.5 s |
| 50 jobs of 20 users at once beside a high-priority job; 32 workers | submit to assignment p50 0.19 s, worst 0.81 s; none on the large job's host |
| 1,000 workers (999 of them in one JVM), one coordinator | all alive after 11 s; the leader then used 0.42, 0.30 and 0.29 cores (10 s each) and 21 MB of live heap |
| That leader paused for 8 s | no worker declared dead |
| Time to declare a worker dead | 0.9 s after `SIGKILL`, 6.7 s after `SIGSTOP` |
| Worker with a 48 MB heap | RSS 72 MB idle, 90 MB after a small job; no Ratis, Jetty or Jackson class loaded |

2,000 jobs on 200 snapshots, each deleted afterwards, with 75 s of idle time before both samples:

| | Leader before | after | `worker-1` before | after |
|---|---|---|---|---|
| Heap after a full collection | 16 MB | 30 MB | 17 MB | 18 MB |
| RSS | 350 MB | 357 MB | 403 MB | 455 MB |
| Threads | 56 | 60 | 26 | 27 |
| Sockets | 10 | 12 | 4 | 4 |
| Disk | 0.7 MB | 1.8 MB | 3.2 MB | 3.2 MB |

In the leader's class histogram, 8.4 MB of the growth is the collector's filler objects, and the other large entries are byte
arrays and Ratis's log and retry caches. The disk growth is the open log segment. A worker keeps one epoch entry per job for ten minutes.

## What went wrong

The log lines that followed a result's commit were often missing. The commit removes the assignment, the worker
interrupts the driver, and that cancels the delivery request before its reply. The result is safe, since it is already committed, but
nothing that must happen may follow the commit in that handler.

Two of 905 jobs in a history run ended with `driver_lost`. Their logs were gone, so the cause is inferred from the code: every death
or restart of a driver's host counted towards the limit of five, even while the driver was held. In another run's log, all 31
counted withdrawals were lost hosts. Lost hosts now have their own limit of 20, which still stops a job that brings down each of its
hosts, and a held driver's host does not count.

## The coordinator's heap

The leader's live heap grew by 4 MB for every 2,000 deleted jobs. The class histogram showed Raft log entries: they stay on the heap
until their whole 2 MB segment is purged, and nearly half of them only repeated a commit index. Both were changed together.

| Leader's heap | At the start | 2,000 jobs | 4,000 | 6,000 |
|---|---|---|---|---|
| Before | 18.3 MB | 29.7 | 33.8 | 38.1 |
| Segments of 256 KB, no commit-index entries | 18.4 MB | 28.5 | 29.4 | 29.3 |

About half of the remainder is Ratis's retry cache, which held 8,370 replies after minutes of idle time: it removes expired entries only
when it is used. Commands are never retried under the same id, so a shorter expiry should free most of that. It has not been tried.
