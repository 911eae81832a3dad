# X33: a job on an encoded snapshot of 0.3.0 is held once its largest file is gone

Found by an independent tester of the fixes to the connectors; a consequence of the fix of W30. **Open; no code was changed.** After the upgrade, a first job encodes the snapshot, the file is deleted,
and the next job is `held`. Release 0.3.0 completes it, as does a new snapshot.

## Cause

Such a snapshot has no column shapes. `ShapeCollector` reads them from the largest shard for every job, and keeps them nowhere.

## Options

| Option | Why it was not taken |
|---|---|
| Continue without shapes, or with another shard's | That is W30: other keys are judged real, in a result that later jobs reuse |
| Cache them on the driver | The next job may have another driver, or a restarted one |
| Add them to the stored snapshot after the first read | This is the right fix, but it needs a new command in the Raft log and a report from the driver |

The fix of W30 stays, because that bug was worse: it gave wrong exports in silence. This job gives no wrong answer, names the shard, and continues when the file returns. A snapshot that is created again after the upgrade is not affected.

## Test

`ColumnShapeFaultTest.needsNoFileOfAnEncodedSnapshotOfAnEarlierRelease` is an expected failure.
