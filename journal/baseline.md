# The baseline, and the first runs on separate machines

The tag `baseline` is commit `a32c7d7`: the first on which the main job ran end to end on separate machines. Later versions are
measured against it.

The machines are cloud VMs of 4 cores and 16 GiB (AMD EPYC), with TLS, a round trip of 2 ms, and one coordinator on a further VM.
Their processors differ by up to 2x, and their traffic passes through tunnels that use the same cores. Each holds 20 million rows
of `planted`. The guest's page cache is dropped before each run; the host's cannot be. Every row below is a single run, and every
complete result equalled the expected file.

| Build | Machines | Snapshot | Encode | Seed | Search | Total | Shuffled |
|---|---|---|---|---|---|---|---|
| `baseline` | 8 | 63.5 s | 38.5 s | 28.3 s | 21.2 s | 153.2 s | 35.9 GB |
| `baseline`, heap touched at startup, huge pages | 8 | 32.7 s | 37.0 s | 19.4 s | 19.4 s | 110.5 s | 35.9 GB |
| `ada5023` | 8 | 24.6 s | 31.0 s | 35.2 s | 24.4 s | 116.6 s | 35.6 GB |
| The same with a fixed heap and a sender window | 32 | 26.2 s | 37.7 s | 21.0 s | 20.7 s | 107.3 s | 144 GB |
| `38e8cb8`, `--timeout 420s` | 200 | 31.0 s | 61.7 s | 58.1 s | 299 s | `partial`, levels 0-3 | 1,806 GB |
| `38e8cb8` | 200 | 32.6 s | 64.7 s | 58.7 s | 61.6 s | 220.2 s | 975 GB |

On one machine, `baseline` took 11 s and 36 s for 20 million rows on 16 worker processes, exact, with 5.3 GB shuffled.

`profile --format canonical` on 8 idle cores, three alternating runs each, with equal output. Seconds:

| Table | `baseline` | `67b2c5d` |
|---|---|---|
| iris | 0.77-0.83 | 0.38-0.45 |
| nycflights13 flights | 2.99-3.47 | 1.50-1.58 |
| lineitem 0.1 | 2.92-3.44 | 1.21-1.39 |
| dense, 10,000 rows | 2.08-2.21 | 1.28-1.39 |
| dense, 30,000 rows | 2.91-3.29 | 1.65-2.01 |
| dense, 1 million rows | 19.8-24.8 | 10.4-11.0 |

## What the runs showed

**Page faults.** The first run spent 20-40% of the CPU in the kernel during the scan. Touching the heap at startup, with huge
pages, saved 43 s. That run was also the second on those disks, so part of the gain may be the host's cache. A later heap
shrank after a full collection, so a dedicated worker no longer gives pages back.

**The sender's window.** With 8 reducers a batch was 576 KB, and each lane waited for its acknowledgements. Lanes now keep
8 MB in the network. This was not measured by itself.

**A timeout that ruined a job.** The search gave all levels 30% of the timeout, counted from the start of the job. At full size
that ended about 6 s into the search, inside the near-duplicate probes. Our reading is that the probes then started again, found
nothing new in their first block, and stopped; the counters show 115 narrow checks and 2 wide shuffles, against 46 and none
without a timeout. Now the probes run first, and the share counts from their end. The fix has not been run at full size.

**Idle cores.** At 200 machines the search phase uses 16% of the cores, and the seed phase 22%. Each narrow shuffle is a barrier
that waits for the slowest of 200. At the 110 MB/s that these machines reach, the 4.9 GB a node would take 44 s, and the scan about
30 s. Running the checks of several pivots at once, and overlapping a wave's sending with the previous wave's check, are untried.

## The dense table

| Rows | Machines | Total | CPU a row | Shuffled a row | Keys | Dependencies |
|---|---|---|---|---|---|---|
| 8 million | 8 | 61 s | 100 microseconds | 1.5 KB | 823,632 | 33,326,042 |
| 32 million | 8 | 194 s | 107 microseconds | 1.8 KB | 1,085,911 | 44,450,985 |
| 200 million | 32 | 1,343 s | 244 microseconds | 3.9 KB | 1,488,670 | 62,920,987 |

We expected about 400 s for the last. It repeated 34 waves; those that we looked at followed a reducer's falling silent. Sending,
enumeration and the validation that counted add up to 725 s. We suspect garbage collection: a reducer copies the subgroups of a large
group without reserving memory for them. That is not confirmed. None of these three results has an independent check.

At 1 million rows we find 463,300 keys, where the design's prototype had 463,319. HPIValid finds 463,300 in the same file.

## The nightly job of the first release

Each row is one run of `planted` on the same kind of machine.

| Workers | Rows | Snapshot | Encode | Seed | Search | Total | Shuffled | Busiest worker / mean |
|---|---|---|---|---|---|---|---|---|
| 32 | 640 million | 20 s | 28 s | 18 s | 18 s | 84 s | 144 GB | 1.04 |
| 200 | 4 billion | 29 s | 52 s | 35 s | 39 s | **156 s** | 999 GB | 1.07 |

Four other runs on 32 workers took 90 to 114 s; in the slowest, one host withheld 39% of its VM's CPU time. At 200 workers the
network needs about 45 s at 110 MB/s a node, and the scan about 20 s. Workers use about a third of their cores after the scan, and
otherwise wait for the network or for the slowest worker.

In these runs on 32 workers, a worker with the only copy of its shard and the leader were killed within 3 s, and restarted at once.
The same machines took 90, 97 and 104 s without faults. Each row is one run, and includes the worker's 1 to 2 s of downtime.

| Killed | Total | Against the mean | Against the fastest |
|---|---|---|---|
| A worker, 20 s into the encoding; it scans its shard again | 117 s | +21% | +30% |
| The driver's worker, in the seed phase | 100 s | +3% | +11% |
