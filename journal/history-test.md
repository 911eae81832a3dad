# Checking the promises on real processes

**Problem.** P1 to P5 must hold while processes, networks and disks fail, and the check has to run on one machine, in CI.

## Choices

| Need | Chosen | Rejected without a trial, and why |
|---|---|---|
| Partitions | A network namespace per node, and `ip rule ... blackhole` in a router between them. The nodes use TLS, as in production. | `cluster start` puts all nodes on one address, so neither a proxy nor a port filter knows the sender. |
| Power loss | A preloaded library copies a file or a directory listing at each `fsync`. | A loop device needs root, and on ext4 one `fsync` tends to commit other directory changes too, which would hide a missing directory sync. |
| Expected results of a million rows | Copies of one block, so that the quadratic reference needs only two of them. | Using the engine's own one-process run would share its mistakes. |
| The checker | Per object: created once, final once, deleted once, in real-time order. | A general linearizability search adds nothing for such objects. |

## Runs

Five coordinators, five workers, seed 1, on 18 cores that other work oversubscribed throughout. Times include the build.

| Run | Load average | Jobs | Faults | Jobs hit by a fault / held / with several drivers | Time | Violations |
|---|---|---|---|---|---|---|
| 1 | 55-100 | 634 | 200 | 379 / 158 / 119 | 12 min 4 s | none |
| 2, with compaction, changed sources and corrupt results | up to 450 | 47 | 10 | 23 / 11 / 12 | stopped | `RECOVERY`, see below |
| 3, the same test and product | 85-580 | 557 | 200 | 368 / 225 / 149 | 13 min 26 s | none |

A run with three coordinators and seed 2 had 330 jobs, 72 faults and no violation.

## Findings

**No leader lasts on a starved machine (not fixed).** In run 2 no coordinator was ready 90 s after a power cut. The five logged
over 100 stalls in 95 s, of up to 4.5 s, and the leaders of terms 11 to 21 each stepped down within 6 s. A concurrent run with three
coordinators timed out in the same minutes. No answer was wrong. The election timeout is fixed at 0.4 to 0.7 s. A longer one slows
every failover, and such stalls also approach the transport's 5 s, so both would have to adapt. The limit is in
`docs/guarantees.md`, and the test's timeout is unchanged.

**The mutants found three faults in the test itself.**

- `old-disk-votes` passed at first. The restarted coordinator needed 8 s of the 9 s partition to start. The interval now begins
  when it listens.
- `skip-result-fsync` at first looked like a hang of the product, in which a coordinator never caught up. The guess was a lost
  reply in the transport. The cause was the patch, whose rename no longer replaced a damaged file. It did show that a coordinator
  treats a failed local write as an unreachable peer, and retries without a log line.
- Then the results were really lost, but `state_lost` has status 503. The clients retried it, and the checker reported a hang
  instead of a loss.

**Run 1 never compacted the log.** A snapshot is taken every 4,096 entries, and after 150 faults the log had about 3,000. A client
that only adds entries brought run 3 past index 12,000.

## Separate machines

Eleven virtual machines on a tunnelled network, with TLS and default settings: five coordinators with one core, and five workers and
the clients with two. Processor speeds vary between machines by up to a factor of 2. Each run has the same 36 faults in about eight
minutes; the next table lists them. The replacements come first, so that the new machines take part in all other faults. The
last power loss of all nodes hits while six disks are slow, when many writes are in flight.

| Fault | Count | Of these, on the leader |
|---|---|---|
| Two-way partition | 8 | 4 |
| One-way partition | 7 | 5 |
| Pause | 4 | 3 |
| Power loss of one machine, which drops unsynced writes | 7 | 2 |
| Power loss of all ten nodes | 2 | 2 |
| Disk limited to 20 or 30 operations a second | 6 | 1 |
| Machine destroyed and replaced: a coordinator and a worker | 2 | 0 |

| Seed | Build | Jobs | Jobs hit by a fault / held / with several drivers | Results read | Violations |
|---|---|---|---|---|---|
| 11 | `2026698`; coordinator disks limited to 100 operations a second, later 30 | 1,944 | 175 / 112 / 18 | 4,091 | none |
| 12 | The same, with the pre-vote fix | 1,144 | 185 / 105 / 20 | 2,559 | none |
| 13 | `047a067`, in which 61 encodings resumed | 1,801 | 215 / 88 / 34 | 3,815 | none |

**The faults were observed, not assumed.** The parent process of each node sent UDP heartbeats to all machines. They reported the
peers that it heard, the duration of an `fsync`, whether an unsynced file had lost bytes, and the node's exit status. The clients'
machine recorded them with `/ready`, and the derived intervals went to the checker. Every fault had unfinished jobs at its start. A
falsified record, with a stopped worker, an exit and a missing recovery, gave violations of `NO_SUBSET` and `RECOVERY`.

| Time, over the three runs | |
|---|---|
| From a power loss of all nodes to the first write, with the restart after 3 s | 10 to 14 s |
| From the start of a replaced coordinator until it has caught up | 12 to 22 s |
| From the start of a worker on a new machine until it reaches the leader | 12 to 19 s |

**Pre-votes delayed elections (fixed).** With seed 11, a connected majority had no leader during a whole partition of 8 s. Two of
its three members lagged. One of those answered `/ready` with 200 through 16 s without a leader. The first guess was TCP's
retransmission backoff after the previous partition, but that does not explain `/ready`. Ratis 3.3.1 counts a granted pre-vote as
contact with the leader. So one lagging member kept the other a follower, which then rejected the only member that could win.
`RaftReceiver` now answers such pre-votes itself. The checker could not find this, because it allows 90 s for recovery. A list of the
intervals without an acknowledged write did.

| | Before | After |
|---|---|---|
| 30 such elections in one process: median; the four slowest | 3.1 s; 8.2 to 12.2 s | 3.0 s; 3.8 to 5.1 s |
| Separate machines: longest time from a partition that leaves a majority to the first write | 10.3 s | 5.6 s, 4.4 s |

**One slow election is unexplained.** With seed 13, the leader and a follower lost power just after two others had rejoined from their
own power loss. The remaining three were ready and connected, but had no leader for 9.1 s. An untested guess is that idle connections to
the earlier processes were still pooled, and that each failed one vote request.

## Both checks on `24c954b`

Each check ran once, with unchanged limits. The run on one machine took 8 min 10 s with the build, on 32 cores at a load average of 6 to 10.

| | One machine, seed 1 | Separate machines, seed 21 |
|---|---|---|
| Jobs | 992 | 2,373 |
| Complete / partial by `max_lhs` / partial by timeout / cancelled / failed | 564 / 159 / 141 / 128 / 0 | 1,546 / 400 / 250 / 177 / 0 |
| Jobs hit by a fault / held / with several drivers | 385 / 170 / 58 | 185 / 101 / 32 |
| Results read / snapshots | 2,239 / 165 | 5,016 / 312 |
| Faults | 200 | 36 |
| Partitions, two-way / one-way | 42 / 36 | 8 / 7 |
| Kills / pauses | 30 / 18 | 0 / 4 |
| Power losses, of one node / of all | 19 / 4 | 7 / 2 |
| Empty disks / old disks / elections with a lost disk | 16 / 17 / 4 | |
| Corrupt caches / changed source files | 10 / 4 | |
| Slow disks / replaced machines | | 6 / 2 |
| Violations | none | none |

The checker caught all four mutants: `skip-shard` with `TRUE_ITEMS`, and the others with `DURABLE`.

**Failover after repeated faults was slower (not fixed).** The checker allows 90 s, so this is no violation. Each column is one run, on
different machines.

| Longest time to the first acknowledged write | Seed 13 | Seed 21 |
|---|---|---|
| Partition that leaves a majority | 4.4 s | 7.8 s, which includes 1.7 s of the next partition |
| Pause of all coordinators for 6 s | 8.2 s | 10.9 s |
| Power loss of a follower and the leader | 9.2 s | 20.0 s |
| Power loss of all nodes | 10.9 s | 15.8 s |

The 20.0 s have two parts. Three connected coordinators elected no leader for 11 s. Then two of them lost power as planned, and the
first write took another 9 s. The probable cause of the first part is the adaptive election timeout. The logs show that the pause of all
coordinators, which ended 12 s earlier, had raised the minimum timeouts of those three to 2, 4 and 8 s, and an election needed all three
votes. No experiment has confirmed this. Timeouts also rose during partitions and just after restarts.

## Reaching the paths of large tables

Two long runs, of 1,419 jobs together, had no heavy split and no copy of a long job. Tables large enough for those would leave
too few jobs for the faults to hit, so some workers get small thresholds instead, and the report counts the jobs on each path.

| Nightly client, one run each | Jobs | Heavy splits | Heavy routes of a band | Lost agree sets |
|---|---|---|---|---|
| None | 325 | 3 | no band yet | 0 |
| One that queues and cancels like the others | 918 | 3 | 0 | 0 |
| One that waits for each job, on new snapshots and all reducers | 449 | 10 | 3 | 2 |

Waiting alone gave no lost set: two snapshots that are encoded independently share no codes, so deleted rows cannot be compared.

## After the pull exchange

Two runs with `--small-thresholds`, each on four cores of a loaded machine.

| Build | Seed | Faults | Jobs | Violations |
|---|---|---|---|---|
| 72a864fa | 1 | 207 | 2,076 | None |
| c50c99bf | 7 | 134 | 1,349 | No wrong or lost result. Two of `RECOVERY`, for one job that was still queued 90 s after the last fault |

At the end of the second run, 32 cores had a load of 165. Drivers kept finishing, in a median of 90 s instead of 14 s. `TornWriteHistoryTest` failed in the same way in those minutes, and passed at half of that load.
We did not repeat the long run on an idle machine, so load is the likely cause and not a proven one.
