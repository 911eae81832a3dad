# K52: a test of the timeout depended on the load

**Found by** full test runs, in two of four of which `FaultScenarioTest.endsAHopelessSearchAtItsTimeoutWithWholeLevels` had level 1 after 6 s, where it requires level 2.

**Cause.** The test asserted a speed: the encoding, levels 1 and 2, the main pass's share and the JIT compiler had to fit 6 s of wall time. With three JVMs on one shared core, 9 of 9 runs
kept the promise, by ending on time and stating level 1, and failed.

**Failed attempt.** Searching level 2 before the main pass only widens the margin: on a shared core it was finished after 2.3 to 3.8 s instead of 4.4 to 4.8 s, and three JVMs still ended with level 1.
It also delays every job with a timeout.

**Fix.** The search reads its time from `SearchConfig.nanoClock`, which `Deadlines` polls every 100 ms and at the deadline. `SearchTimeoutTest` replaces the test, with the same table, resources and timeout.
It sets that clock to 1 ms before the end of the main pass's share and of the job, where nothing may happen, and then to each deadline.

The limits on speed remain, without the waits for a core: 4 s for all but the main pass up to level 2, and 3 s to stop. `UncontendedStopwatch` counts the CPU time of the busiest thread in each interval of 20 ms,
or those 20 ms if the engine is blocked.

| Mutant | Old test | New test |
|---|---|---|
| The main pass gets all the time, or resumes after its share | Fails | Fails |
| Level 2 computes for 5 s longer | Fails | Fails |
| The job ends 4 s late, 1 s early, or with another reason | Fails | Fails |
| Stopping computes for 3.5 s | Fails | Fails |
| Stopping sleeps for 3.5 s | Fails | Fails at a load average of about 60; passed twice at 140 to 300 |
| The main pass gets three quarters of the time, or none | Passes | Fails |
| `RoundState` or `BranchPlanner` alone ignores the cancellation | Passes | Passes |
| Level 2 is declared finished without its band | Not run; it read no item | Passes |

A blocked interval counts only its nominal length, so an overloaded machine underestimates a sleep.

**Checked.** 200 of 200 runs passed, in 20 JVMs of which four at a time shared one core, at load averages of 60 to 600 on 32 cores. They used at most 2.9 s of the 4 s, and 0.6 s of the 3 s.
