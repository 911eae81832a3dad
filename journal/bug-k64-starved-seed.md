# K64: a seed of a property test timed out in a full run

**Found by** a full test run on an otherwise idle machine. Seed 42 of `EnginePropertyTest.matchesReferenceOnMoreThanSixtyFourColumns` exceeded its 120 s. The same code had passed just before.

**First guess.** A hang from the fix for H33; a timeout of this method had also led to K51, and H33's file notes two more under load. By itself, the seed took 11.1 s, and 11.0 s on release 0.3.0 (one run each).
On four shared cores it passed 20 of 20 runs, in 10 to 41 s, with 33 to 76 s of CPU time. The failure left no thread dump, so a rare hang is not excluded.

**Cause.** `bin/test` plans three cores for a suite, but `SeedRunner` runs one seed for each core of the machine. The suite took 225 s for 740 s of CPU time, so 32 seeds shared 3.3 cores.
It had taken 60 s in a clone without the optional datasets, with which two suites beside it use 1,150 s more CPU time.

**Fix.** The suites that use every core run alone. No seed, workload, timeout or thread count has changed. An independent reviewer accepted it, and showed with stubs that each suite runs once, and that each failure fails the run.

**Test.** In the next full run, on 18 cores beside other load, the suite took 34 s, and all of `bin/test` 946 s.

**Not chosen.** `-XX:ActiveProcessorCount=3` would also shrink the thread pools under test, and so hide faults that need many cores, as H33 did.

**Cost.** The full run is longer. Those suites no longer see the scheduling noise of other processes. Their own seeds still compete for the cores.
