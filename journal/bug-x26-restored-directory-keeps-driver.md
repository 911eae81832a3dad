# X26: the driver of a lost job survived a restored state directory

**Found by** an independent tester of the fixes to coordinators and uploads.

**Symptom.** A single coordinator's directory was restored from a copy while the workers ran. The driver of a job that the copy lacked kept a core busy, and `cancel` answered `not_found`.

**Cause.** A worker ignores a withdrawal from an older state than that of the assignment, because a deposed leader does not know its successor's drivers. The fix of X15 ordered states by cluster, term and
command count. A restored directory keeps the cluster's id and lowers the other two, so no such order can tell its leader from a deposed one.

**Fix.** A worker that keeps a driver against a reply now sends `ConfirmDrivers`. The leader answers from its state after a read barrier, which a deposed leader cannot pass, and the worker stops what the answer lacks.
The heartbeat thread sends the request, so every driver was assigned before the barrier.

**Rejected.** Advice to restart the workers leaves the fault. A barrier in every heartbeat would cost a round between coordinators per worker and second.

**Tests.** `CoordinatorDiskTest.stopsDriverOfJobThatARestoredDirectoryLacks` failed before.

**Cost.** One new message between nodes. At a deposed leader it delays the next heartbeat by up to the barrier's 3 s, after which the worker looks for the new leader.
