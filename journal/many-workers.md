# A thousand workers

## Problem

1,000 workers must run on one machine at under 110 MB each, which means a 36 MB heap with a 13 MB pool. One of them also
hosts the driver. `bin/benchmark-workers` at 100 and 300 workers showed what would not reach 1,000:

- Every worker ended a job with two sockets for each peer: 20,502 in all at 100 workers and 181,398 at 300, so two million at 1,000.
  A shuffle has only about `sqrt(rows / 8192)` reducers, but they rotate, and so do the dictionary owners.
- At 300 workers the coordinators went through 20 Raft terms in about a minute, and the snapshot took 28 s.

Until the last section, all runs use `planted` and 36 MB heaps, on a 32-core VM that was busy with other work. Every result was exact.
Times are noisy; socket counts and RSS are not.

## Direct against two-hop routing

Workers form a square grid. A sender sends one message for each column to the relay in its own row, which forwards the blocks
and answers when all are acknowledged. The relay has no state, so receipts and row accounting are unchanged, and a relay that
fails is excluded like a reducer. The grid holds all workers and not only a wave's reducers, since the connections would
otherwise change with each wave. Dictionary requests go through relays too, or the encoding alone would connect most pairs.

100 workers of 3,000 rows, `--reducers 100`, 8 pinned cores, in this order:

| Routing | Job, s | Workers' CPU, s | Sockets in all | Worst RSS, MB |
|---|---|---|---|---|
| Two hops | 36.2 | 261 | 6,652 | 106 |
| Direct | 38.2 | 279 | 20,500 | 106 |
| Two hops | 38.4 | 279 | 6,491 | 106 |
| Direct | 36.6 | 268 | 20,500 | 106 |
| Two hops (a `--timeout` made it search level by level, so not comparable) | 51.2 | 327 | 6,472 | 107 |
| Direct | 45.4 | 323 | 20,501 | 106 |
| Two hops | 42.2 | 302 | 6,650 | 107 |

300 workers of 10,000 rows, default reducers, 18 shared cores, one run each:

| Routing | Ready, s | Job, s | Workers' CPU, s | Leader, cores | Sockets: median, worst, all | RSS, MB: median, worst |
|---|---|---|---|---|---|---|
| Two hops | 14.8 | 85.9 | 1,060 | 0.27 | 87, 358, 28,088 | 106, 107 |
| Direct | 18.6 | 86.4 | 964 | 0.24 | 601, 602, 180,330 | 106, 107 |

Two hops are not faster. The second hop still takes one message for each block, so they save only connections and their
handshakes. We also expected them to lower the RSS, but that is the heap's limit plus the JVM either way. They send most
bytes twice, which a job on large workers, bound by the network, cannot afford; that case was not measured.

The rule is therefore about connections, and so about the number of workers and not of reducers: two hops above 128 workers,
if the pool has under 1 MiB for each peer. 200 workers of 16 GB stay direct. Merging the blocks of several senders at the
relay would save messages as well, and was not built.

## Sharing the cores

| Step, at 300 workers | Effect |
|---|---|
| Each worker in its own session (`setsid`) | Linux gives each session an equal share, so a coordinator had 1/303 of the CPU. 20 terms. |
| Workers in the caller's session, under `nice` | One term. But the workers now had only a few cores, 300 scans at once missed the 5 s silence timeout, and the snapshot was refused. |
| At most 128 snapshot requests at a time for each host | The snapshot succeeded. With about 100 workers a core, the job still saw four timeouts in three minutes, and was stopped unfinished. A forced collection by `jcmd` may have caused the first. |
| A silence timeout of one second for each worker on a core, from 5 to 25 s | No timeout and one term. The machine was also less busy, so this step's own gain is not isolated. |

## The driver's heap

These were changed by calculation for 1,000 workers, and their gains were not measured separately.

| State | Before | Now |
|---|---|---|
| Receipts of a wave | 8 bytes for each sender, reducer and stream: 8 MB a stream with 1,000 reducers | Added up on arrival |
| Calls in flight | One for each worker, with replies of tens of KB | One for each 128 KiB of the pool, at least 64 |
| A received block | The whole message, with its own copy of the job's tag | The records and a key |

The driver's worker had 14 to 16 MB of live heap during the encoding at 300 workers. The 10 million rows of the
1,000-worker table, on 20 workers of this size, ended `complete` at 105 MB; a `--timeout` made that run search level by level.
The driver and the leader of an encoding still connect to every worker.

## At 1,000 workers

`bin/benchmark-workers --workers 1000` on an otherwise idle 32-core AMD EPYC VM with 125 GB. The first four runs shared one VM
and the last six another, in this order. The first run on each VM was the slowest of its commit. Every finished job was exact.

| Build | Ready, s | Snapshot, s | Job, s | Encode, seed, search, s | Workers' CPU, s | Leader, cores | Worst RSS, MB |
|---|---|---|---|---|---|---|---|
| 2026698 | 32.5 | 15.2 | 171.7 | 94, 57, 19 | 4,867 | 0.48 | 108 |
| de517ff | 20.0 | 12.8 | Stopped in `seed` after 8 retries | | | | |
| 2026698 | 18.7 | 11.0 | 135.5 | 69, 48, 18 | 3,973 | 0.45 | 107 |
| 2026698 | 18.2 | 11.3 | 141.7 | 70, 52, 19 | 4,136 | 0.46 | 107 |
| 5edbc3c | 38.3 | 14.4 | Stopped in `seed` by the run's 220 s timeout, without a retry | | | | |
| 5edbc3c and the three changes below | 20.2 | 13.7 | 113.4 | 61, 29, 22 | 3,111 | 0.49 | 104 |
| 5edbc3c | 21.6 | 13.1 | 165.9 | 79, 59, 27 | 4,686 | 0.47 | 108 |
| 5edbc3c and the three changes | 17.7 | 12.7 | 105.0 | 58, 26, 20 | 2,972 | 0.48 | 104 |
| 5edbc3c, TLS, 64 MB heaps | 32.2 | 12.7 | 206.2 | 97, 62, 44 | 6,032 | 0.45 | 145 |
| 5edbc3c and the three changes, TLS | 31.3 | 11.5 | Stopped in `encode` after `OutOfMemoryError` | | | | |

### The retries at de517ff

All were `MEMORY_EXHAUSTED`. At 40 workers the same error came from the suspects of a narrow shuffle: up to eight rounds of
validation ran at once, and each reserved 2.1 MB of a 13 MB pool. A retry halves the wave, which does not shrink a round. The
concurrency now follows the pool. Rounds in a small pool became smaller at the same time, so neither fix was isolated.

### Where the time goes

The machine is CPU-bound. In a profile of 40 workers, C1 took 19% of the samples, the network thread 15%, Zstandard 6% (mostly
to bind its library), the construction of records by reflection 5%, the collector 4%, and the compute pool only 20%. Every worker
repeats the JVM's warm-up for 10,000 rows. Three changes followed:

1. Short streams share a block. Each of the 21 streams of the first wave took its own message for every pair of sender and reducer.
   This change was not timed alone. With the other two, the time spent sending fell from 80 s to between 40 and 46 s.
2. A local cluster does not compress.
3. Heaps under 96 MB use the JVM's native reflection, which generates no classes. `jdk.reflect.useNativeAccessorOnly` is an
   internal property, so a later JDK may ignore it.

JVM options, each alone, on 9 workers and 2 cores, with two hops. These are single runs on a busy machine:

| Option | Workers' CPU, s | Median RSS, MB | Kept |
|---|---|---|---|
| None, without compression | 16 | 98 | |
| Compression | 17 | 104 | No |
| `-Djdk.reflect.useNativeAccessorOnly=true` | 12 | 96 | Yes |
| `-XX:CompileThresholdScaling=4` | 20 | 96 | No |
| `-XX:C1MaxInlineLevel=2` | 17 | 98 | No |

### TLS

With 36 MB heaps, connections closed with `OutOfMemoryError`, and the job stayed in `encode` until it was stopped after more than
four minutes. The likely cause is the 1,000 `SSLEngine`s of the driver or of the encoding's leader, which no pool accounts for.
No heap dump confirmed that. Sending their requests through the relay grid would bound the sessions, and was not built.

With 64 MB heaps at 5edbc3c, a worker's peak RSS had a median of 124 MB, and its sockets a median of 109 and a maximum of 1,035.

## On separate machines

On 50 machines of 2 cores, with TLS and 64 MB heaps, 1,000 workers profiled 10 million rows exactly in 505 s. During the snapshot the
leader used up to 1.3 cores and lost its term; the client's retry succeeded.

## A `natural` table

Seed 2027, 100,000 rows in 1,000 shards. In one process, 1,000 workers with pools of 120 MiB completed in 63 s, with the counts of a single worker.

1,000 processes with TLS and heaps of 200 MB, on 23 machines of 4 cores, had levels 0 to 5 and 25 of 30 pivots after 921 s, and were then stopped. The machines
were mostly idle: the row count gave the table 4 reducers of one thread, whose waves took up to 96 s. The reducers now double after such a wave. That
run has not been repeated.

The driver keeps nothing for a pair of workers. Each request of a wave still lists the reducers or the senders' attempts, so its traffic grows with
senders times reducers: by calculation, about 1 MB a wave at 200 workers, and 20 MB at 1,000.
