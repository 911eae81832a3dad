# X15: the driver of a job that `force-rejoin` lost ran on

Found by an independent tester of the stored state.

## How it showed

The job no longer existed and could not be cancelled, but its driver kept a worker's compute thread busy.

## Cause

A worker ignores a withdrawal from an older state than that of the assignment, because a deposed leader does not know its successor's drivers. The age was the number of applied commands, which
a loss of entries lowers.

## Fix

`StateVersion` orders by the leader's term first. A leader publishes assignments only after it has applied all commits, so a later term is never the older state. A restore starts the
terms again, so the version also has the cluster's id, and the leader of another cluster withdraws every driver that it does not assign.

## Tests

`CoordinatorDiskTest.stopsDriverOfJobThatTheCoordinatorsLost` failed before, for a forced rejoin and for a new cluster. The tester's script passed three times.

## Cost

About 50 bytes in each reply to a heartbeat.
