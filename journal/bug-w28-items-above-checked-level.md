# W28: a stopped next-night job listed items above its checked level

**Found by** an independent tester of the search.

**Symptom.** A next-night job that timed out with `levels_checked: [0]` listed `FD 1->2` and `FD 2->1` for two equal columns, and no other item of level 1.

**Cause.** The search published its merged columns, then inherited the baseline's cover, and only then stored level 1. A stop in between gave a result with the
classes of level 1 and the checked level 0.

**Fix.** The merged state is published together with level 1, by the method that also adopts a restored checkpoint.

**Test.** `DriverHeapFaultTest.listsNoItemOfLevelOneIfItStopsWhileItInheritsTheCover` stops the job there with an injected `OutOfMemoryError`, which needs no timing.
Before the fix it got both dependencies at level 0. The fix costs nothing.
