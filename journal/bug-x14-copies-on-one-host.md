# X14: `redundant_rows` counted two copies on one host

**Found by** an independent tester of the cluster's state. Two workers of one host copied a long job's codes to each other, and a worker on a second host then joined. `redundant_rows` equalled the row count, and
the job was `held` once the first host was lost.

**Cause.** Only the choice of a target preferred another host. Whether a segment still needed a copy, and the counter, depended on the number of workers.

**Fix.** If the reachable workers span several hosts, a segment is redundant only on two of them, and one that has a copy on its own host gets a further copy on another. A cluster on one host keeps counting two workers, since it
has nothing better and its copies do survive the loss of a process or a disk.

**Test.** `CopyPlannerTest.copiesAgainOnceThereIsASecondHost`, which counted all rows before the fix.

**Cost.** Segments that were copied before the second host joined are stored three times.
