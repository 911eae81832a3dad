# K64: a seed of a property test timed out in a full run

**Found by** a full test run on an otherwise idle machine. Seed 42 of `EnginePropertyTest.matchesReferenceOnMoreThanSixtyFourColumns` exceeded its 120 s. The same code had passed just before.

**Wrong guess.** A hang from the fix for H33. Alone, that seed takes 11.1 s, and 11.0 s on release 0.3.0, with about 70 s of CPU time (one run each, with a profiler).

**Cause.** `bin/test` plans three cores for a suite, but `SeedRunner` runs one seed for each core of the machine. The suite took 225 s for 740 s of CPU time, so 32 seeds shared 3.3 cores.
It had taken 60 s in a clone without the optional datasets, whose two suites use every core too.

**Fix.** The suites that use every core run alone. No seed, workload, timeout or thread count has changed.

**Not chosen.** `-XX:ActiveProcessorCount=3` would also shrink the thread pools under test, and so hide faults that need many cores, as H33 did.

**Cost.** Those suites no longer see the scheduling noise of other processes. Their own seeds still compete for the cores.
