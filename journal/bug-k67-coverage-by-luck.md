# K67: tests whose coverage depended on timing

**Found by** an independent tester of the test suites: `NextNightPropertyTest.matchesColdRunAfterFaults` failed in 1 of 17 runs under load.

## `NextNightPropertyTest`

**Cause.** It loses the n-th of several concurrent messages. Most are about the baseline, without which a job just runs cold. Four jobs always retried, and the test required five.

**Fix.** The seeds, faults and minimums stay. The same seeds then run again, and lose the first reply to each of `ListKeys`, `FindMaxOldCodes` and `PackScopedRows`. Each type must be lost and retried in five jobs.

**Failed first.** Adding those losses to the random ones reached only 6, 6 and 4 jobs, because the random losses prevent the reuse in which these requests occur. Alone they reach about 58, 57 and 28.
Requiring a retry in every such job would fail now and then: the lost reply can be that of a straggler's backup.

**Cost.** That test takes twice as long.

## Counters of rare paths

These had not failed, but their counts varied between runs and were close to their minimums. All seeds, workloads and minimums stay. Further cases follow them, and each asserts that it takes the path and equals the reference.

| Test | Count before, for its minimum | Added cases | Planted fault that they show |
|---|---|---|---|
| `CellPropertyTest` | `divided_cells` 4 to 6 and `merged_cells` 6 to 9 for 3; `heavy_splits` 36 to 41 for 30 | 30 of `FactorialTable`, each searched again with a fault and a small sample | A split omits its last cell: 19 wrong results. A divided cell is not searched further: 7 |
| | `region_cover_reads` 4 to 7 for 3 | 6 with random flags, which give a packed cover | No region gets a cover: the counter is missing |
| `EnginePropertyTest` | `heavy_splits` 31 for 20 | 20 of `FactorialTable` | A split omits its last cell: 8 wrong results |
| `FaultPropertyTest` | `heavy_routes` 2 for 1 | 10 skewed tables, under all faults but a replaced driver, which loses the counters | A heavy route is dropped: 8 wrong results |
| `NextNightBandTest` | 28 or 29 jobs with a band for 20 | 5 tables with 4 nights of 60 new rows | No band is planned: the level is 1 |

**Failed first.** With random flags, about 15% of the tables have no divided cell, even with a sample of all rows. With constant flags each of 40 tables has four, but at none of three thresholds did all of them read a region's cover. So the table has both forms.
A skewed table of 250 narrow rows had no heavy route in 3 of 10 jobs.

## `MachineLossTest`

**Cause.** Three tests slow a worker by a fixed sleep, but the product compares it with the other workers. With 1.2 s added to every send, or 0.5 s to every pull, the tests of a slow sender and of a slow link fail. No ordinary run has failed.

**Tried and undone** (4611f622). A request was held for the old time, for five times the slowest healthy request, and until the copier had run a round. The test of a slow link also had to report every pull of under 1 s as 1 ms.
That passed under those delays, but a reviewer found it less strict: the bounds no longer tested how soon the product reacts, and a mismeasured healthy pull went unseen.

**Fix.** The delays and the bounds stay, so the product must react as soon as before. Only what it measures is kept free of stalls. On `CallerClock`, a send or a copy takes its delay and 5 ms, for its caller and that thread's ancestors.
A reducer measures its pulls itself, so the driver is told 5 ms for the healthy holders, and each of those must have one real pull of under 0.3 s beside a slow one.
The three tests pass with 1.2 s added to every send, and 0.5 s to every copy and to four pulls in five. They fail if scans or pulls are ignored, and if every pull gets the time of the slowest.

The same reviewer noted that the aimed cases of the property tests meet the minimums alone, so the random seeds could stop reaching those paths unnoticed. The paths themselves are now always compared with the reference.

Another test of that suite failed once in a full run: after the loss of one of 32 workers, a sender had 72 rows instead of 68. The driver had logged two healthy workers as slow, with 20 and 24 of their 64 rows left,
while the suite's other tests ran in the same JVM. Six copies of the scenario at once gave 68 in all of 232 runs. The test now runs without the others, and its seed, workload and assertion are unchanged.
That makes the failure rarer, and not impossible: the speeds are measured on the real clock.

## Two failures under a heavy load

**`StageFaultMatrixTest`, seed 265.** A blocked pivot waited at most 30 s for the whole background pass, which is most of a job. The failed run had the lowest priority under a load of 200.
With 32 such cases on four busy cores, two waits took over 30 s, with the pass's requests in progress; without a limit they ended by 33 s, and all results were exact. The 30 s now apply to each step of the pass, and the seed keeps its 2 minutes.

**`RecordedResponsesTest`.** Its log ends in the middle of a test. A JVM ends like that on SIGTERM, as an experiment confirmed; the shell would have reported SIGKILL, and the kernel counted no kill for memory. None of the suites beside it sends that signal to a process id.
So the likely sender was another user of that machine: its 32,768 ids are shared by all threads, and a signal to a stale id reaches the process of the thread that has it now. `bin/run-suite` now records the exit status.

## Left unchanged

Measured on three cores beside other suites.

| Assertion | Measurement |
|---|---|
| `StragglerTest`: exactly one backup wins | A second needs a healthy task of over 3 s. The slowest request of a search took 0.34 s, in a cold JVM, and each of 20 jobs started one backup. A stall of 3 s could still fail it |
| `EngineLimitsTest`: no retry in a small pool | A retry without a fault is a fault of the product, as K66 was, so the assertion stays. 16 of 16 jobs in a pool of 3 MiB had none |
| `WebFailoverTest`: a link within 15 s | The page's own timers set the time: 5.06 to 5.13 s in four runs |
