# Running the test suites side by side

## Problem

The tests took 25 minutes on 32 cores. Maven runs a module's tests only after those of the modules that it depends on, and the modules form
nearly one chain. Most tests wait for timeouts or other processes: all together need 4,800 to 6,400 CPU seconds, not counting detached nodes.

## Options

Times are single runs on 20 cores with six suites at once, while other work kept the load average at 70 to 90.

| Option | Outcome |
|---|---|
| `mvn --threads`, or Surefire's forks | Not tried for the whole run: both keep the chain of modules |
| One build, then one JVM for each test class | 1,000 s, of which the build took 114 s |
| The same, with slow suites first and CPU-bound ones at niceness 10 | 745 s, but the other work starved those suites, and eight seeds exceeded their timeout |
| Slow suites first, equal priority | 727 s. Chosen |

The load exposed three failures that did not depend on the option:

- The reference profiler alone exceeded the 60 s of a fault test. It now tests only the hitting sets that can be subsets of an extension; that
  class went from 189-221 s to 77 s.
- The client's retry of `force-rejoin` was refused after the first request had taken effect. The request is now idempotent.
- `endsAHopelessSearchAtItsTimeoutWithWholeLevels` needed two levels in 6 s, and missed that once: [K52](bug-k52-hopeless-search-needs-cpu.md).
