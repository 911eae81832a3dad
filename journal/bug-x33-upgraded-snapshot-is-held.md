# X33: a job on an encoded snapshot of 0.3.0 is held once its largest file is gone

Found by an independent tester of the fixes to the connectors; a consequence of the fix of W30. **Fixed once one profile has read the file; open for the first.** After the upgrade, a first job encodes the
snapshot, the file is deleted, and the next job is `held`. Release 0.3.0 completes it, as does a new snapshot.

## Cause

Such a snapshot has no column shapes. `ShapeCollector` read them from the largest shard for every job, and kept them nowhere.

## Fix

After a verified read, `SavedShapes` stores the shapes among the baselines of every reachable worker. A job that can read no copy of the file asks those workers for them before it is held, and saves them again.
The first fix saved them only on the worker that read the shard. A tester of the core showed that the loss of that machine then held a long job whose rows all had copies.
They depend only on the snapshot's bytes, and the file has a checksum, so this cannot bring back W30.

| Rejected | Because |
|---|---|
| Continue without shapes, or with another shard's | That is W30: other keys are judged real, in a result that later jobs reuse |
| Cache them on the driver | The next job may have another driver, or a restarted one |
| Add them to the stored snapshot | It needs a new command in the Raft log, and does not help the first profile either |

## What remains

A profile is still held if only checks have encoded the snapshot before its file is lost, or if no reachable worker has the saved shapes. It gives no wrong answer, names the shard, and continues when the file returns.
A snapshot that is created again after the upgrade is not affected.

## Tests

In `ColumnShapeFaultTest`, `needsNoFileOfAnEncodedSnapshotOfAnEarlierRelease` failed before the fix, and `keepsTheShapesOfAnEarlierReleaseAcrossARestart` restarts the worker.
`keepsTheShapesOfAnEarlierReleaseAfterTheLossOfTheWorkerThatReadThem` failed with the first fix.
`needsNoFileForTheFirstProfileOfAnEncodedSnapshotOfAnEarlierRelease` is an expected failure.

## Cost

One request and one small file on each worker for each profile of such a snapshot.

## Replaced in 0.5.0

The leader now reads the shapes before the first job of any kind on such a snapshot, and commits them (now a part of `SnapshotMigration`). The earlier guess that this "does not help the first profile" was wrong: an upgrade
deletes the caches, so a job has always read the files before they can be missed. `SavedShapes` and `ShapeCollector` are gone. If the file is missing then, the job fails instead of being held.

Rejected: a background migration of all snapshots, which reads the largest file of every old night, and retries forever for deleted ones. Unknown shapes for such snapshots: that is W30 for every job.
