# L6: a restored upload was unreadable although workers had its file

**Found by** an independent tester of the operator's tools.

**Symptom.** After a rolling restart of five workers and a restore, 4 to 6 of 12 uploads were unreadable, with every disk intact.

**Cause.** The repair replaced the copy of a worker that was down for 10 s, and deleted the original when that worker returned. The backup named the original workers,
and the repair asked no other.

**Fix.** When the listed workers lack a copy, the repair asks every live worker, verifies what they report, and adds it to the snapshot before it copies anything.
Of surplus copies it now deletes the substitute, so a restart no longer moves a file. A worker that cannot verify or store a file no longer stops the repair of that upload.

A healthy upload causes no request to other workers: with a thousand workers, that would be a thousand requests every 3 s.

**Tests.** `UploadRecoveryTest.findsACopyOnAWorkerThatTheSnapshotDoesNotName`, and `RecoveryProceduresTest`, which runs the documented restore.

The tester's script waits for exactly two copies, and there are now [three](bug-k21-all-copies-lost.md). An adapted copy waits for as many as the backup had. Since a restart no longer
moves a file, a second copy replaces the disks of the upload's workers in turn, until none that the backup names has the file. Both fail on 0.3.0, and passed three times.

**Cost.** While an upload lacks a copy that could be made, or has none, each round lists the uploads of all workers.
