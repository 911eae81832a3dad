# H35: a follower ran out of heap when its hung disk recovered, and did not exit

**Found by** an independent tester of the fixes to disk faults, with `fsfreeze`.

**Symptom.** After its disk had hung for 45 s under load, or for 10 s during a restore, a follower with 256 MB of heap had an `OutOfMemoryError`. It kept running and answered nothing, so one more crash left no leader.

**Causes.**

1. The leader sent a `CopyFile` to every peer for each result, without a limit. They accumulated in the follower, and each took a buffer of 1 MiB when the disk resumed.
2. Each step of a node's exit needed heap: the report of the failure, the error message, and the shutdown hook.

**Fix.**

1. At most three copies are pending for each peer. Further ones wait on the leader, and are dropped once a majority has the file. `MemberSynchronizer` copies those later, one at a time.
2. `NodeLifetime` reports a failure without an allocation. `ExitWatchdog`, whose thread starts before the node, halts a coordinator or worker that has not exited 10 s after its failure.

**Rejected.** A limit in the follower leaves a waiting thread for each result on both nodes. `-XX:+ExitOnOutOfMemoryError` would also end a node whose job recovers from a lack of heap.

**Tests.** `ReplicatedFilesTest.boundsTheCopiesThatAStalledFollowerHasPending` had 20 pending copies before, and the node of `NodeExitTest` still ran after 90 s. The tester's scripts pass without an `OutOfMemoryError`, in one run
each: a hang of 45 s in a run of 1,058 jobs, and one of 10 s in a restore of 1,000 results.

**Cost.** A result waits for its commit while three others are being copied to each follower. This was not measured. Each node has one more idle thread.
