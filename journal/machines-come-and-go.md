# Machines come and go

## Problem

At full size, the first copies of the codes existed after 119 s and the last after 273 s, and they survived one loss at a time. A worker that got a notice exited as if it had crashed.
A worker that joined got no rows. [long-jobs](long-jobs.md) has the design that this extends.

## Two losses at once

The share of random simultaneous losses that leave some rows on no worker, for 200 workers with 16 segments each, from 4,000 draws of a model of the placement. The costs are
calculated, for 1.5 GB of codes a worker. A search sends 40 to 100 GB from each.

| Option | 2 lost | 3 lost | 5 lost | 10 lost | Extra disk and traffic | A loss adds to a sender |
|---|---|---|---|---|---|---|
| Two copies, spread (before) | 15% | 39% | 83% | 100% | 1.5 GB | 6% |
| Two copies, within groups of 10 | 4.5% | 13% | 39% | 92% | 1.5 GB | 12% |
| Two copies, within groups of 5 | 2.1% | 6.5% | 20% | 62% | 1.5 GB | 25% |
| **Three copies, spread** | 0 | 0.2% | 2.1% | 25% | 3 GB | 6% |
| Three copies, within groups of 10 | 0 | 0.1% | 1.4% | 14% | 3 GB | 12% |
| Two parity blocks for 16 segments | 0 | Not modelled | | | 0.2 GB of disk, 1.7 to 3 GB of traffic | Nothing can be sent until 24 GB are read and decoded |

Groups (copysets) cost nothing, but they only divide the risk, and they concentrate a loss on a few senders. They also have to be formed again whenever a worker leaves. Parity saves disk, but a reducer
cannot fail over to it, and it cannot relieve a slow sender. The third copy adds 1.5 to 4% to the job's bytes, and needed no new mechanism. Only it was built.

A third copy must not displace a second one or a spill file, so a worker accepts it only while a quarter of its cache stays free.

## Early copies

Three things made the copies late: a delay of 60 s after the encoding, a limit of 32 MB/s, and packing in an account of normal priority, behind a job of high priority.

- The delay is now 10 s, and counts from the driver's start. A large table is copied when its encoding ends, and a short job still copies nothing.
- A copy is *urgent* if one loss could leave its rows nowhere. It has no rate limit, high priority, and a queue of its own on each source.
- A round runs as soon as the driver's view of the workers changes, and not at the next interval of 5 s.
- Copying the finished columns during the encoding was not built. A shard survives its worker only with all its columns, so it would gain at most the 14 s that 1.5 GB take at 110 MB/s.

A plan first read the failed routes while copies were changing them. A failure between two of its steps threw, and ended the rounds for the rest of the job; the history test found that. A plan now has its own copy of them, and a round that throws is repeated.

With 1,000 workers, 16 segments each would make 32,000 files of 625 rows. A table under 67 million rows now has at most about 1,024 segments, or one for each shard.

## A notice

A leaving worker is a draining one whose drivers move. The flag is not in the Raft log: the worker repeats `AnnounceDeparture` until it exits, so it reaches a new leader, and ends with the process.

| Decision | Reason |
|---|---|
| The driver releases a worker, and not the leader | The leader sees segments in heartbeats, but not which encoding is in use, nor which replicas of a file are encoded. For shared files it would release at once, and the rows would be encoded again |
| One staying holder suffices | Waiting for two doubles what the leaving worker sends. The others restore the count |
| Drivers move at once | The new driver needs the rest of the grace period to copy the rows |
| A moved driver goes to the newest worker | In the first run, six workers were replaced in the order of their ids, and the driver moved six times, each time to the next one to leave |
| A signal handler, and not a shutdown hook | By the JDK's documentation, logging is closed by a hook of its own, and no hook or `deleteOnExit` can be added during the shutdown |
| An upload moves only if no staying worker has it | A restart then copies nothing. The leader asks the other holders, because the manifest still lists one that has returned with an empty disk |

A new worker receives segments of the busiest senders until it stores the mean sender's rows. The bound is on what it stores, and not on what it sends, so the plan ends even if the balancer uses none of them.

## Monitoring

A worker shares the coordinator's metrics code, but uses the JDK's HTTP server instead of Jetty, and loads the Prometheus classes at the first scrape, since a thousand workers of 36 MB run on one machine.
Jetty was not measured there. The default port is any free one, so that workers on one host do not collide.

## Measurements

[Performance](../docs/performance.md#lost-slow-and-replaced-workers) has the runs with the pull exchange, from before a pivot could resume from its buckets. The copies took 152 B a row of disk, beside 77 B of codes.
Their cost in time was not measured alone: with 400,000 rows they end within 5 s, which is below the noise of that machine. Nothing was measured at full size or with a slow link.

Earlier single runs of the same table, with pushed waves:

| Workers | No faults | Every worker replaced after SIGTERM | Two lost at once |
|---|---|---|---|
| 6 | 61 s | 82 s, with six moves of the driver | 73 s |
| 16, at speeds from 0.5 to 1 | 97 s | 199 s, with two moves, and beside a compilation on the same cores | Not run |

Replacing all 16 cost 55 s. The log shows two causes, which were not separated. Each new worker compiles its code on the shared cores, and is taken for slow meanwhile. And most departures still
cause a retry: a worker exits after 0.5 s without a task, while open stages still pull from it, so its rows are packed again from their copies. Waiting for those stages was not built, since a long job's
stages can outlast the grace period.

## What remains

- A check, listing or join reads files, and cannot release a worker. It only delays that worker's exit.
- Only the workers that had a shared directory when its snapshot was created can encode its files. The snapshot does not record which workers lacked it, so it cannot tell those from new ones.
- [H38](bug-h38-read-error-drops-copy.md) now needs three bad copies instead of two.

H17, H23, H32, H38, H39 and X47 keep their remainders. Their files say what was tried. [slow-holders](slow-holders.md) has later runs, with a core for each worker.
