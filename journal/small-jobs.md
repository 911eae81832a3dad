# Small jobs on a shared cluster

The targets: 100,000 x 20 in under 1 s on an idle cluster, and 50 jobs beside the nightly one with p95 under 30 s. All figures
come from `bin/analyst-benchmark` with four workers of two threads on eight cores of a very busy machine, and are single runs.

## The first job

The AOT cache holds classes and profiles, but no machine code. Consecutive jobs on a new cluster, over TLS:

| Warm-up | Job 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| None | 3.13 s | 1.38 | 0.98 | 0.99 | 0.99 |
| 12 jobs on one fixed table (8 s) | 1.52 | 0.76 | 0.72 | 0.57 | 0.46 |
| The same, again | 1.11 | 0.61 | 0.57 | 0.53 | 0.50 |
| 24 jobs, each on other columns (14 s) | 0.65 | 0.45 | 0.41 | 0.42 | 0.41 |

We guessed that 12 jobs were ample, since they had more rows than five real ones. The compilation log showed C2 still
compiling 60-90 methods a second at their end. We then changed the count and the variety together, so their separate gains are
unknown. The warm-up uses private engines over loopback sockets, because the in-memory transport would leave the codec and the
handshake cold. A job in the first seconds of a worker's life is still slow.

## Round trips and connections

With 32 in-memory workers and an injected delay of 50 and 100 ms a request, the job took 5.77 and 10.97 s: 104 sequential round
trips, or 0.2 s at 2 ms. We left that. The same run showed two costs that loopback hides:

- All 992 ordered pairs of workers exchanged messages, because reducers and dictionary owners took turns over the whole cluster.
  Idle connections close after a minute, so each pair is a TLS handshake. A small table now uses eight of each.
- There were 16,179 blocks, because narrow checks chose their reducers by the rows of all streams together, although each stream
  has its own blocks. They now choose by the table's rows.

Neither change was timed on real machines.

## Sharing the CPU

Weights alone (32 against 4 a user) leave the nightly job 29% beside 20 users. It now earns the others one unit of credit for
five that it uses, and goes first when that credit is spent. Saved credit, up to 3 s a thread, lets a burst through at full weight.

A small job beside one user's 500 searches of 200 columns took 8-19 s from one submit to the next (on oversubscribed cores, so
not comparable with the rest). That user had all 16 driver slots, because the limit counted drivers, and stack samples showed the
compute threads deep in recursive validation tasks. Yield points in every operator would be easy to miss, so the pool starts an
overflow thread for each task that runs over 25 ms. With both changes, p50 is 2.2 s.

## A worker killed at the peak

The worker was back after 1 s, yet the nightly job took 18.6 s instead of 7.2 s, and p95 was 17.1 s. Its held driver had been
preempted at once, and then waited 10 s for a retry. A grace period of 5 s did not help it (21.1 s): a driver reported `held`
until it had encoded the table again, long after the worker's return. On a large table the leader would also have moved it to
another host after 15 s. Ending the hold at the worker's return gave 12.7 s, and a p95 of 12.1 s.

## The delay of the nightly job

On 32 machines the 50 jobs delayed the nightly job by 25%. A profile on 32 worker processes put only 20% of their CPU time in the
compute pool, where the shares apply. Messages took 35%, the JIT 31% and garbage collection 9%.

| Finding | Change | Gain by itself |
|---|---|---|
| Every shuffle of a small table involved all 32 shard holders | The table is sent once to the driver's worker | See overlapping-waves.md |
| A worker gave its pre-touched heap back after each full collection, and faulted it in again during pauses of 200-500 ms | `-XX:-UseAdaptiveSizePolicy` | Two workers: the nightly job beside the 50 jobs 27.3, 22.5 -> 20.0, 17.3 s |
| An account that submitted one task at a time lost its used time, and overflow threads spent no credit | Both are charged, and saved credit is 1 s a thread | Not timed |
| A burst opened four connections for each pair of workers; handshakes took 3-6% of its CPU time | Small jobs share a connection, which stays open | Not timed |

Together they took the delay to 3%, and p95 from 22-23 s to 9-16 s.

The heap was a surprise: we believed that `-XX:-UseAdaptiveSizePolicyFootprintGoal` kept it from shrinking, until the GC log showed
2,274 MB falling to 1,188 MB. Two workers of two cores, `planted` at 8 million rows, four consecutive jobs on one cluster a row:

| Option | Pauses of one worker | Nightly job alone | Beside the 50 jobs |
|---|---|---|---|
| As before | 15.6 s | 17.0, 16.4 s | 27.3, 22.5 s |
| `-Xms` equal to the maximum | 6.1 s | 18.0, 16.7 s | 20.3, 15.3 s |
| `-XX:-UseAdaptiveSizePolicy` | 4.6 s | 16.0, 12.8 s | 20.0, 17.3 s |

The last needs no heap size in the launcher. Placing drivers by the workers' load was considered and not built.

An idle job spends about 50 ms outside the driver's phases, so its three Raft commits were left alone. The coordinator now builds
its command codecs at startup. With the smaller Raft log, that took a new cluster's first job on two workers from 0.41 and 0.40 s to
0.34 s (one run).

## The runs of the first release

`bin/analyst-benchmark` on separate machines, beside `planted` at 20 million rows a worker.
The rows are single runs, in their order, and every result was correct.

| Workers | Scenario | p50 | p95 | Worst | Nightly job |
|---|---|---|---|---|---|
| 32 | `mixed --nightly-only` | | | | 104 s |
| 32 | `mixed --delay 40` | 6.0 s | 15.6 s | 17.0 s | 103 s |
| 32 | `mixed --nightly-only` | | | | 97 s |
| 32 | `mixed --delay 10` | 4.4 s | 9.1 s | 11.5 s | 99 s |
| 32 | `mixed --nightly-only` | | | | 90 s |
| 32 | `mixed --delay 55` | 3.0 s | 13.7 s | 14.6 s | 98 s |
| 32 | `mixed --delay 40`, with a worker killed and restarted at the peak | 5.1 s | 11.3 s | 12.4 s | 110 s |
| 200 | `mixed --delay 50`, as the cluster's second job | 5.9 s | 13.9 s | 17.8 s | 138 s |

The 50 jobs delay the nightly job by 3% between the means, and by at most 9% between consecutive runs.
