# K52: a test of the timeout depends on the load (open)

**Found by** full test runs, in two of four of which `FaultScenarioTest.endsAHopelessSearchAtItsTimeoutWithWholeLevels` had level 1 after 6 s, where it requires level 2.

**Cause.** The test asserts a speed. With a timeout of 6 s, the main pass gets a third of the time that remains after level 1, and single levels get the rest. In those runs, level 2 was
too slow for that. 7c6e81b8 moved it before the main pass, and 96ab1db9 undid that once level 2 took a fraction of a second. Encoding, level 1, level 2 and the JIT compiler still
have to fit 6 s of wall time.

**Tried**, on a 32-core machine with a load average of 70 to 80, each run in a new JVM limited to two processors:

| Condition | Outcome |
|---|---|
| No pinning | 10 of 10 pass |
| Three JVMs at once on one core, which other work also used | 9 of 9 end on time with level 1, and fail |

At a load average of about 100, the test then passed 200 of 200 unpinned runs in one JVM, whose code was compiled after the first.

**Failed attempt.** Searching level 2 before the main pass, in any job with a timeout, only widens the margin. It also delays every such job, and was not kept.

| New JVMs | Unchanged | Level 2 first |
|---|---|---|
| One on a shared core: when level 2 was finished, in 4 runs | 4.4 to 4.8 s | 2.3 to 3.8 s |
| Three at once on that core | 3 of 3 end with level 1 | 3 of 3 end with level 1 |

**Why it stays.** The job keeps its promise in the failing runs: it ends at its timeout, and states its level. A longer timeout or a lower level would make the test less strict, so it is unchanged.
A replacement that is as strict needs a clock that the test controls in `LatticeSearch` and `Deadlines`. There is no expected failure, because the outcome depends on the machine.
