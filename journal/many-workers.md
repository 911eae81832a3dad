# A thousand workers

## Problem

1,000 workers must run on one machine at under 110 MB each, which means a 36 MB heap with a 13 MB pool. One of them also
hosts the driver. `bin/benchmark-workers` at 100 and 300 workers showed what would not reach 1,000:

- Every worker ended a job with two sockets for each peer: 20,502 in all at 100 workers and 181,398 at 300, so two million at 1,000.
  A shuffle has only about `sqrt(rows / 8192)` reducers, but they rotate, and so do the dictionary owners.
- At 300 workers the coordinators went through 20 Raft terms in about a minute, and the snapshot took 28 s.

All runs use `planted` and 36 MB heaps, on a 32-core VM that was busy with other work. Every result was exact.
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
