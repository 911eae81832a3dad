# X55: a full coordinator disk was described as a worker's

**Found by** an independent tester of the operator's tools.

**Symptom.** A search whose result did not fit the coordinator's disk said "a worker's disk is full", and no log named the directory.

**Cause.** The reason `disk_full` had gained a second cause, and the driver's message was dropped.

**Fix.** The description names both kinds of node, and the leader logs the message with the directory. The job's `message` is still null.

**Test.** None: only texts changed.

**Cost.** None.
