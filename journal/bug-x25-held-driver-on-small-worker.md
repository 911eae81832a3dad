# X25: a file that is absent for 15 s moves the nightly job to a small worker

**Found by** an independent tester of the fix for [H1](bug-h1-driver-relocation.md), which caused it.

**How it showed.** With workers of 1,500 MB and 128 MB and a late mount, the driver moved to the small worker, and the job ended `partial` with `out_of_memory`.

**Cause.** The leader cannot tell a missing file from a cut link: in both cases it reaches the worker, and the driver is held. The fix for H1 gave such a job three slots of any worker, and a job that
exhausts three slots is final.

**Fix.** On a worker with under half of the largest memory, the job takes one slot. If that is too little, the existing rule restarts it with three slots, which only large workers provide.

**Rejected.** Never using small workers. A job whose shards only a small worker reaches would be held although it fits.

**Test.** `DriverPlannerTest.letsAJobThatMovedToASmallHostReturnIfItsMemoryRunsOut`.
