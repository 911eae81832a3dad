# K42: a job overran its timeout (not repeated)

**Found by** one run of `FaultScenarioTest.endsAHopelessSearchAtItsTimeoutWithWholeLevels` on an unmerged branch, which searched level 2 first. A timeout of 6 s ended after 16.6 s.

**Likely cause.** `Deadlines.runWithin` waits until the interrupted work has stopped, so any step that ignores the interrupt extends the job. The planning of a level-limited search was such a step,
and b28dcf85 made it poll its task group. That fits a branch that ran a level-limited pass first, but the run left no stack to prove it.

**Tried**, on a 32-core machine with a load average of 70 to 80:

| Run | Outcome |
|---|---|
| That test, 10 times, in a JVM limited to two processors | Each ended within the test's 9 s |
| The same, 9 times, with three JVMs at once on one core | Each ended within 9 s, though with [fewer levels](bug-k52-hopeless-search-needs-cpu.md) |
| `events` and `flags_with_near_keys` with `--timeout 30s` | 30.10 s and 30.27 s |
| [3^30 keys](bug-k29-oversized-searches.md) with `--timeout 10s` | 10.03 s |

Nothing was changed. The existing test fails on an overrun of 3 s.
