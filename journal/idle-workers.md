# Why workers had no task

## Problem

[640 million rows on 32 machines](time-at-full-size.md#build-32434743) kept 65% of the cores' time busy in the search. The driver's log has the start and the end of each task, which gives the workers with a task at each moment:

| Seconds | Of 31 workers, with a task | Cause |
|---|---|---|
| 210 to 390 | 15 to 28, with six pivots open | Commits waited for flushes |
| 110 to 150 | 21 to 28 | The same: the steps of a slow start were 18 to 27 s apart, although their tasks took 3 to 11 s |
| 590 to 630 | From 21 down to 1 | Cells started last, and waited behind older stages. The last had three tasks, of up to 31 s |

**The first guesses were a slow start that is too slow, and stages that open too late.** Neither was changed. The driver's host took 60% of its CPU time, which made the first two rows worse than on another machine. But the run on 200 machines had them too.

## Changes

| Change | Why |
|---|---|
| Group commit | Each commit flushed whatever was queued, behind an unfair semaphore and the commits of five other stages. So a stage committed one task for several flushes, and stopped at 62 waiting results. A task now notes the number of reports at its end, and one flush finishes all that wait. The queue is limited in sets instead |
| Compaction during the search | It had never run on large groups. Each new run was compacted in itself, and so did not count as new: 48 million sets reached the final compaction, which kept 12 million. Feeds had that redundancy too |
| No compaction of a packed cover's list | It removed 12% of the sets, on the thread that all commits wait for |
| Cells at half of their pivot | The light values' last tasks and the cells' scans then overlap |
| Cells first, second halves of pivots last | On seed 9103, a cell's tasks of 29 s waited for 33 s, and then ended the search alone |
| Large tasks beside small ones | A large task needed an empty worker, and the queue emptied one at a time. It could even choose one that was running a large task |
| One dispatch for each event | Each event woke all stages, and each of those dispatched for all stages and workers. This is by calculation for 200 workers |
| 64 cells at once instead of 32 | On 200 machines, a cell in blocks has 3 to 11 tasks. It has not run at that size |

| Not chosen | Why |
|---|---|
| Cells as soon as their pivot opens | Five earlier pivots have then hardly begun, so the plans would have needless branches |
| Every pivot yields at its half | All slots would hold half-finished pivots, and the last pivots would run one at a time |
| Small tasks beside a running large one | They would fill its serial parts, but share its cores, and it is on the critical path |
| Smaller blocks | Half the limit sends a cell nearly twice as often |

## Measured

16 million `natural` rows on 16 workers of 2 threads, on one idle AMD EPYC VM of 32 cores, with `--reducers 16` and the limit of a task forced to 400,000 rows. One run of each build and seed, alternately, with equal checksums.
The cells give ff975c12, and then all changes except that cells precede the older pivots. The changes were not timed apart.

| Seed | Search, s | Its CPU time, s | Busy | Cover's time, s | Selections, s | Sets reported for each kept one |
|---|---|---|---|---|---|---|
| 9101 | 97.6; 77.0 | 2,286; 2,039 | 73%; 83% | 35; 10 | 32; 35 | 4.2; 3.9 |
| 9102 | 54.6; 42.4 | 1,418; 1,230 | 81%; 91% | 24; 12 | 15; 17 | 4.6; 4.8 |
| 9104 | 89.7; 77.5 | 2,515; 2,243 | 88%; 90% | 40; 9 | 36; 70 | 5.3; 4.9 |

The host delayed the first two runs of the old build more than the new one's (684 and 201 against 405 and 10 core-seconds), so seed 9104 is the fairest pair. Workers that share cores also use each other's idle time.
The wide shuffles were as many or fewer, so planning from half-finished pivots added none.

### On 32 machines

640 million rows of seed 9103, one run each. The second has other changes too and faster machines, so only its shares and counters compare.

| | ff975c12 | With all changes |
|---|---|---|
| The search's last stretch with under 30 workers that have a task | 20 s | Under 5 s |
| The cores' time without a task, from 60 s to the last 7 s of the search | | 0% |
| `search_busy_percent` | 71 | 73 |

That counter has only the workers' processes. Between 120 and 345 s, the kernel and the tunnel took 12 to 14% of the cores' time, the hosts 3 to 5%, and waits for rows or serial work 3 to 12%. The last cell ended 23 s before the deferred halves.

**The cost is a later end of the deferred pivots**, by up to 90 s here. The bounded pass skips only finished pivots, so it searched the routes of three of them itself.

## Analysts' jobs

That last run had a p95 of 4.2 s, and its slowest job took 8.5 s. In the run of the first section, four of 50 jobs took 13 to 17.5 s, and the next 8.3 s. The p95 is the third. Nothing was changed for them.

| Step of those four | Seconds | What it waited for |
|---|---|---|
| Encoding | 3.6 to 5.0 | Barriers on all 32 holders, for 50 jobs at once. It was 2 to 4 s in a run without a holder at 40% of its speed |
| Seed | 1.0 to 3.8 | One or two narrow shuffles. One with a single distinct value took 0.5 s |
| Search | 5.2 to 6.0 | Up to six serial probes of 0.1 to 0.9 s. `StallGuard` once restarted six healthy pivots |
| Ranking | 1.3 to 2.7 | Narrow shuffles, after the search |

No single wait stands out. The nightly job's bounded pass filled the links then, and loading a task of 1 MB took 0.1 to 0.2 s. Slices are also packed and compressed outside the compute pool, where the burst of a short job does not apply.
