# Where the time goes at full size

## Question

The pull exchange has run on 32 machines, where it left the cores 45% idle. What limits it on 200: the cores, the links, the driver, or the largest groups?
The cover and the groups grow with the whole table, while a machine's rows do not, so fewer machines cannot show it.

## Build d480c5fc

4 billion rows of `natural` seed 6101, on 200 AMD EPYC VMs of 4 cores with AVX-512 and TLS, one coordinator, cold page caches, one run. 50 analysts' jobs arrived at 340 s.
It took **1,096 s** from `snapshot create` to `complete`, and gave the checksum of release 0.4.0, which took 2,583 s on other machines of that size. Levels 0 to 4 were stored at 250 s.
The search took 94 µs of CPU time a row, and the job shuffled 2,540 B a row.

| Limit | Seconds | How it is counted |
|---|---|---|
| This build's work on busy cores | 670 | 498,000 core-seconds of user, kernel and tunnel time, on the 93% of 800 cores that the hosts left |
| This build's bytes on busy links | 500 | 11.1 TB with the copies, at the 110 MB/s a machine that plain TCP reaches among 200 |
| The method on this hardware, estimated | 180 | 25 s to read and encode. Then 19 pivots of 45 B a row at 110 MB/s, which hide 100 s of CPU time: 4,200 operations a row at 8 cycles, and 10 ns a byte |

[`bin/summarize-trace`](../docs/benchmarks.md#where-the-time-goes) made the next table from the logs of the 199 workers without the driver. Times are seconds after the start: when 50%, 90% and all of the workers had done their last
work of the phase. The shares are those of all cores' time up to the 90%. *Sending* is the kernel's and the tunnel's time, and *host* what the hypervisor took. Idle cores wait for agree sets, for the rows of a task, for a serial part
of a task, or have no task.

| Phase | Start | 50% | 90% | Last | End | Computing | Sending | Host | Disk | Sets | Rows | Serial | No task | MB/s | Why the last were last, or what all waited for |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Snapshot | 0 | 9 | 11 | 14 | 24 | 62% | 3% | 2% | 0% | | | | 33% | 0 | A slow machine, whose host took 37% of its time. All then waited while one described the columns for 10 s ([background-pass](background-pass.md)) |
| Encode | 24 | 63 | 64 | 65 | 65 | 23% | 14% | 6% | 0% | | | | 56% | 42 | Others: the dictionaries' steps end at barriers |
| Seed, level 1 | 65 | 105 | 105 | 105 | 105 | 17% | 22% | 9% | 0% | | | | 51% | 75 | Others: serial checks, on links that also carry the rows' two copies |
| Real rules | 105 | 141 | 142 | 142 | 142 | 25% | 19% | 9% | 0% | 0% | 20% | 0% | 26% | 75 | Others, and the same copies |
| Probes, near rules | 142 | 152 | 153 | 153 | 153 | 18% | 6% | 5% | 0% | 0% | 0% | 0% | 72% | 15 | The driver's serial steps |
| Levels 2 to 4 | 153 | 247 | 248 | 249 | 250 | 36% | 18% | 8% | 0% | 0% | 11% | 0% | 27% | 90 | The links, and trial shuffles on 13 to 88 reducers |
| Light values | 250 | 699 | 699 | 699 | 699 | 69% | 14% | 7% | 0% | 0% | 5% | 1% | 3% | 59 | Busy. For 20 s nearly all waited for rows, probably of one holder |
| Cells | 699 | 1,060 | 1,061 | 1,067 | 1,067 | 27% | 11% | 6% | 0% | 1% | 12% | 6% | 37% | 35 | The driver, whose cores were full with plans and selections |
| Enumerate | 1,067 | 1,078 | 1,079 | 1,080 | 1,080 | 10% | 4% | 4% | 0% | | | | 82% | 7 | Few regions at the start |
| Rank, store | 1,080 | 1,081 | 1,081 | 1,082 | 1,096 | 29% | 4% | 4% | 0% | | | | 63% | 0 | One link carries the result's 856 MB to the coordinator |

The tool gives 23 s for the snapshot's last worker, which was by then running its own warm-up jobs; 14 s is from its log. The activities name a wait only for stages. In the first three phases, a wait for dictionaries or fingerprints counts as no task.

| Requests | Typical | Slowest 1% |
|---|---|---|
| 213,000 tasks of the regions, from their start to the reply | 0.63 s | 9.5 s; the slowest took 84 s |
| Their pulls of rows | 0.32 s | 2.3 s; the slowest took 31 s |
| 50 analysts' jobs, all exact | 7.8 s | 30.6 s, the slowest; the p95 is 21.8 s |

**No phase has a long tail.** The barriers and the queue make all workers end each phase together, although one lost 39% of its time to its host; it received half the usual bytes.
The time above the first limit is coordination: 250 s of serial steps before the pivots, and 370 s of cells on cores that were mostly idle.

| Seen | Measure |
|---|---|
| The light values are bound by the cores, and not by the links as on 32 machines. In a worker's profile, copying groups into whole bytes has 14 to 17%, scoring 15 to 21%, and selecting from feeds of up to 9 million sets 13% | Less work in the kernel |
| The last pivots have 13 to 100 values, all heavy. Their 187 cells took 187 scans and 364 stages, of which most differed only in the value | [Cells with one plan share their stages](sibling-cells.md) |
| For each of them, the driver selected from 17 million sets, of which at most 180,000 mattered | [A cover for each region with cells](sibling-cells.md) |
| Each commit of a task counted all blocks of the cover several times. That took 90% of one thread, behind which the commits of all stages waited | Count only when the runs change |

## Question for 32 machines, after those measures

With 20 million rows a machine, as at full size, what do the measures above and the faster bounded pass leave? 640 million rows of the same seed have a known result, and need no second run on 200 machines.

### A full disk

Build ca6109d2 ended `partial` after 118 s, with a worker's disk full; it had 13 to 15 GB free. No smaller run had shown that. The log has six pivots' stages that packed for 36 s, during disk waits, and 13 stages that were packed again for slow holders.
We infer this chain from the code: the counts of the real rules, which now run beside the search, held the memory for outputs. So the row copy of 1.7 GB did not fit, and each stage wrote as much to disk. That made holders slow, and each repacking added more.
A row copy now moves other outputs to disk, and open stages are not packed again. The two were not tried apart. A full disk now [limits the open stages](full-disks.md).

### Build 32434743

On the same machines, with the analysts at 195 s, the job took **686 s** and had the counts of release 0.4.0, which took 972 to 1,111 s on other machines. Its search took 73 µs of CPU time a row, and it shuffled 1,120 B a row.
Its work on busy cores would take about 480 s, by the shares below.

| Phase | Start | 50% | 90% | Last | End | Computing | Sending | Host | Disk | Sets | Rows | Serial | No task | MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Snapshot | 0 | 10 | 15 | 17 | 23 | 53% | 2% | 3% | 0% | | | | 41% | 0 |
| Encode | 23 | 53 | 54 | 54 | 54 | 31% | 12% | 6% | 1% | | | | 50% | 55 |
| Seed, level 1 | 54 | 107 | 108 | 108 | 108 | 16% | 16% | 8% | 1% | | | | 59% | 60 |
| Rules, levels 2 to 4 and the first pivots | 108 | 259 | 260 | 260 | 260 | 58% | 12% | 6% | 0% | 1% | 6% | 2% | 17% | 65 |
| Pivots | 260 | 620 | 620 | 620 | 620 | 72% | 7% | 4% | 0% | 1% | 3% | 5% | 9% | 30 |
| The last pivots and cells | 620 | 654 | 656 | 660 | 660 | 23% | 3% | 3% | 0% | 0% | 3% | 6% | 61% | 12 |
| Enumerate, rank, store | 660 | 671 | 672 | 672 | 686 | 39% | 2% | 4% | 0% | | | | 54% | 5 |

What stands in the way of 400 s here, and of 600 s at full size:

| Obstacle | Measurement |
|---|---|
| CPU time of the search | 46,500 s, which are 363 s on 128 cores. The links are now at a quarter of their limit, so compression may no longer repay its 7 to 11% |
| The steps before the search | 108 s, on cores that are half idle. The seed took 54 s, and 26 s in the run before: it waited 30 s for its first check, and up to 17 s for sorts, while the rows were copied |
| Levels 0 to 4 come later beside the pivots | 261 s, against 137 to 161 s in release 0.4.0. `SearchConfig.overlapsBoundedPass` has not been compared on a cluster |
| Storing the result | Still 13 s for 633 MB, because [the driver's machine was slow](large-results.md#the-end-of-a-large-job) |

## 32 machines, on a seed for tuning

Real links and machines of unequal speed decide these questions. The table is 640 million rows of seed 9103, and all four runs had one checksum. The first two shared their machines, whose speeds differed by a factor of 2.6, and so did the last two, which also had the analysts.

| Build | Variant | Levels 0 to 4 | Complete | Search CPU time a row | Shuffled a row |
|---|---|---|---|---|---|
| ff975c12 | | 260 s | 519 s | 67 µs | 1,280 B |
| | No compression, and copies only after 40 s | 258 s | 542 s | 63 µs | 2,060 B |
| 2ae7fdd2 and e7959b90 | [Nearly all routes](background-pass.md#what-the-routes-cost) | 175 s | 396 s | 54 µs | 1,410 B |
| | Few routes | 311 s | 362 s | 49 µs | 1,060 B |

| Question | Answer |
|---|---|
| Does compression repay its CPU time? | Yes. It costs 7% of the workers' time, and saves more in the kernel and the tunnels |
| Do the rows' copies delay the seed? | By 10 s here, with the probes. Later they cost about as much on busy cores, and were complete after 163 s instead of 100, so they stay early |
| Why did the seed of the run of 686 s take 54 s? | Its driver's machine lost 61% of its CPU time to its host, and its tunnel was full with copies. We had suspected the page cache. Workers now report that share, and drivers avoid a machine above a fifth. No run has isolated the gain |
| Why were there eleven full counts before the pivots? | Eight were [false keys](real-rules.md) |
| Does the workers' limited inlining slow a long job? | No. Half of the workers had the compiler's defaults in one run, and the other half in the next. With them, a worker took 0.98 times the tasks, with a standard error of 0.03 |

## Release 0.5.0

The questions were what the main job and the hard seed 73019 take on 32 machines, and whether separate code confirms a new seed's result. The main job then needed 418 s, so we asked what it takes on 200.
[The manual](../docs/performance.md#the-main-job) has the totals. **The first two runs at full size [ran out of memory](memory-of-many-stages.md)**, and the third took 607 s, with build 8f19918e and three coordinators.

| Phase | Start | 50% | 90% | Last | End | Computing | Sending | Host | Disk | Sets | Rows | Serial | No task | MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Snapshot | 0 | 9 | 10 | 12 | 12 | 64% | 4% | 2% | 0% | | | | 30% | 0 |
| Encode | 12 | 38 | 40 | 40 | 40 | 33% | 19% | 5% | 0% | | | | 43% | 61 |
| Seed, level 1 | 40 | 65 | 66 | 66 | 66 | 25% | 28% | 7% | 1% | | | | 39% | 100 |
| Probes, rules, pilots and the first pivots | 66 | 150 | 150 | 150 | 150 | 53% | 15% | 6% | 0% | 0% | 6% | 2% | 17% | 51 |
| Routes of levels 2 to 4 | 150 | 236 | 236 | 236 | 236 | 67% | 19% | 8% | 0% | 0% | 4% | 1% | 0% | 81 |
| Pivots and cells | 236 | 509 | 510 | 510 | 510 | 73% | 13% | 6% | 0% | 0% | 4% | 2% | 1% | 38 |
| The last pivots and cells | 510 | 546 | 550 | 564 | 564 | 44% | 11% | 4% | 0% | 1% | 8% | 12% | 20% | 35 |
| Enumerate, rank | 564 | 573 | 574 | 574 | 574 | 11% | 4% | 3% | 0% | | | | 83% | 5 |
| Store | 574 | | | | 607 | | | | | | | | 100% | 0 |

Its 105,000 tasks took 1.7 s in the median, 11.6 s at the slowest 1%, and at most 73 s. No stage was retried. By those shares, its work on busy cores would take about 460 s.

| What stands in the way | Seconds | Next step |
|---|---|---|
| Storing the result, while all workers idle. With one coordinator, 630 MB took 5 s | 33 | The followers copy it only once the leader has all of it. Let them read it as it arrives. This alone would pass 600 s |
| The last cells, on cores that are 40% idle | 54 | Divide the largest tasks |
| The steps before the search, on cores that are 40% idle | 66 | Each waits for the slowest machine |
| Levels 0 to 4, at 236 s against a target of 150 | | The first route's trial ended 90 s after the start of the search. The routes then need about 70 s of all cores |
| The pivots | 274 | [The kernel](kernel-on-real-workers.md) is 2 to 5 times from its roofline, and no part dominates |

We did not run a new seed with a destroyed machine at that size.

## Questions for release 0.5.1, on 32 machines

The checks of rows and levels and the examination of duplicates have run on a few million rows only. What do they cost at 20 million rows a machine, and does seed 9103 still show false keys (R8)?
Which steps precede the first route's trial, and where does a table of skewed columns spend its time? One machine holds at most eight reference workers, and has neither their links nor their groups.
After the changes that follow from that: do two large jobs at once still retry for memory or disk?

| Build | Table of 640 million rows | Result |
|---|---|---|
| 3c5e10ea | Seed 9103, on machines with AVX-512 | 448 s, levels 0 to 4 after 209 s, 59 µs of CPU time a row. Both real keys are keys of the schema, so R8 is gone where it was seen |
| 3c5e10ea | Three tables of 26 or 28 skewed columns with one key | 77 to 93 s. The local witnesses sufficed, so these are not the slow kind, which has [two keys](rare-row-probes.md) |
| f22414f0 | Seed 6101, without analysts | 666 s, with the known checksum and no retry. The hosts withheld 8 to 28% of the cores' time by phase, and over 40% on one machine |
| f22414f0 | Two jobs on that table | 861 and 867 s. The one with a reference had its checksum. No task was refused, but seven stages found a cache of 15 GB full, and were repeated |

The pair needed no encoding, and met other hosts' load than the single job, so its ratio of 1.3 is too low. Its search took 1.5 times as long.
The table with two keys was generated, but never ran: our script restarted two coordinators on another build than the third, and the time was used up.

## Questions for release 0.5.1, at full size

What does seed 6101 take now? No harder schema and no fault has run at this size. Does the new seed 9620, which takes 1.9 times the CPU time of seed 6101 on 400,000 rows, complete within 30 minutes
with a machine destroyed and the driver killed, and without a retry for memory or disk? Are its real keys true (R8)? The cover, the groups and the driver's load grow with the whole table, so fewer machines cannot show that.

### Seed 6101

Build 9c6979fa took **744 s**, with the known checksum, no retry and no evicted row copy. The 200 machines were AMD EPYC VMs, none with AVX-512, and the three coordinators had 4 cores each. The analysts arrived after about 190 s.

| Phase | Start | 50% | 90% | Last | End | Computing | Sending | Host | Disk | Sets | Rows | Serial | No task | MB/s |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Snapshot | 0 | 11 | 12 | 13 | 14 | 70% | 3% | 1% | 0% | | | | 27% | 0 |
| Encode | 14 | 48 | 49 | 49 | 49 | 36% | 17% | 3% | 1% | | | | 44% | 49 |
| Seed, level 1 | 49 | 77 | 78 | 78 | 78 | 29% | 29% | 4% | 2% | | | | 36% | 91 |
| Probes, rules, pilots and the first pivots | 78 | 150 | 150 | 150 | 150 | 59% | 15% | 5% | 0% | 0% | 3% | 1% | 16% | 49 |
| Five routes and pivots, up to level 4 | 150 | 266 | 266 | 266 | 266 | 74% | 16% | 8% | 0% | 0% | 2% | 1% | 0% | 50 |
| Pivots and cells | 266 | 650 | 650 | 650 | 650 | 80% | 11% | 5% | 0% | 0% | 1% | 2% | 0% | 25 |
| The last pivots and cells | 650 | 712 | 713 | 730 | 730 | 49% | 11% | 4% | 0% | 1% | 9% | 9% | 17% | 27 |
| Enumerate, rank | 730 | 740 | 741 | 741 | 741 | 13% | 3% | 2% | 0% | | | | 82% | 4 |
| Store | 741 | | | | 744 | | | | | | | | 100% | 0 |

By those shares, this work on busy cores would take about 640 s, and the method's limit is still about 180 s. The only long tail is the 17 s of the last cells' undivided tasks.

**The search took 96 µs a row, against 67 µs in the run of 0.5.0, and we have not shown why.** The kernel takes 1.3 times as long with 256-bit vectors, and we did not record the earlier machines' processors.
On one such processor and 2 million rows, both builds take the same CPU time. A loss that appears only with large groups would look the same as slower machines; only both builds on one cluster can tell them apart.

| What stands in the way of 450 s | Seconds | Measurement |
|---|---|---|
| CPU time of the search | 479 on 800 cores | From 150 to 650 s, the cores were idle for 3% of the time. [No part of the profile dominates](cpu-time-of-pivots.md) |
| The last cells | 80 | 36% idle. [Smaller tasks](dividing-large-tasks.md) sent more bytes, and gained nothing on one machine |
| The steps before the search | 78 | 27 to 44% idle, as before: [no barrier was removed](route-budget.md#what-stands-in-the-way) |
| Storing the result | 3, from 33 | It now [overlaps the enumeration](storing-during-the-enumeration.md). These coordinators may also have had more cores |

The analysts' p95 was 16.2 s. Their encodings took 6.1 s in the median, and about 5 s even for 50,000 rows. During the pivots, a worker had a request waiting for memory 1.3% of the time. The delay was [a queue at the dictionaries' owners](bug-x111-lookups-wait-in-turn.md).

### Seed 9620, under faults

On the same machines and build, the job was `complete` after **1,422 s**, with 11,194,782 keys, 3,961,450,015 dependencies and the checksum `1e7dd0be041c28e912253a2fef63433b`. Nothing else has computed that result.

| Seconds | Event |
|---|---|
| 72 | Level 1 is stored |
| 346 | One machine is destroyed. The driver notices it after 7 s, and its 22 retries are all for that worker |
| 421 | The driver's process is killed. Another worker searches again 5 s later, with the finished pivots |
| 624 | The new driver has decided the nearly true rules, which took it over 190 s |
| 998 | Levels 0 to 4 are stored |
| 1,415 | The search ends, and the result of 1.4 GB is stored 7 s later |

No worker logged an eviction, a refused reservation or a full disk. The real keys of the interim result were the schema's two unique columns, and `receipt_id, line_number` with one violating row; the schema has that key with one more column. So R8 did not appear.

**The low levels came late.** The first driver had not stored them when it was killed, and the second began the background pass again. We did not separate that repetition from the routes' budget.

**Planning is the largest lead for the pivots.** Every reducer makes a region's plans for itself, and their cost grows with the cover, which one machine does not show. After about 4 minutes, the loops that filter and select agree sets for plans had
about half of one worker's samples, and `retainRefuters` alone 28%. After 10 minutes, `BranchPlanner` had 22% of another worker's, and the screens 39%. Fitting the weights had under 1% in both.
