# H1: one cut link holds a job for as long as it lasts

**Found by** an independent tester of the cluster under load, with a lasting cut between two of four workers.

**How it showed.** With equal workers, the driver moved between the two ends of the cut, and never to a worker that reached everyone. With
one slightly larger heap, a three-slot driver was "moved" to the same worker each time. Faults of the history test last at most 16 s, so it never saw either.

**Cause.** The scheduler remembered only the last host. The planner ranked memory above that preference, and filtered out hosts with
under half of the largest memory, so some workers could never be tried.

**Fix.** The scheduler counts, for each job and host, the drivers that were withdrawn while held although the leader reached the shards. The planner
first tries free slots and preemption on the hosts with the lowest count, and only then widens the set. At first the memory filter applied within that set, which caused
[X25](bug-x25-held-driver-on-small-worker.md). The 15 s delay now doubles when a driver returns to a host, and not at every start: otherwise the sixth host would be tried after 8 minutes.

**Rejected.**

- Excluding every host on which the job was held. After a 20 s cut on two workers, a large job would wait for the other worker's nightly job to end.
- Relaying the driver's own calls. It would cover cuts in which no worker reaches all shards, but changes every call of every job kind.

**Cost.** The counts are in the leader's memory, so a new leader may try a host once more. 

**Test.** `SchedulerTest.triesEveryHostBeforeOneThatWasHeld`, with equal heaps, 4% more and four times as much. On processes in network namespaces, the
two jobs that were still held after 130 s completed after 50 s and 33 s.
