# K17: a single coordinator silently lost the end of its log

A documented limit, which independent testers of the stored state and of the operator's tools reproduced.

## How it showed

With its open segment deleted, emptied or zeroed, a single coordinator started without a warning, and lacked a `complete` job.

## Cause

Closed segments name their last index, but nothing recorded where the open one ended.

## Fix

The commit position of [L3](bug-l3-torn-append.md). A log that ends before it is damaged: a single coordinator refuses to start, and one with peers repairs itself
as after other damage. The file is beside `raft/` and not in it, so the loss of that whole directory is noticed too.

The first version still changed the evidence. Ratis's `LogSegmentPath.matchLogSegment` deletes an empty open segment as a side effect, so the refusal left one file
fewer. The recovery now checks the size first.

A rollback of the whole state directory takes `commit` with it, and cannot be noticed by a single coordinator ([K18](bug-k18-too-many-lost-disks.md)).

## Tests

`LogEndTest.singleMemberNamesSegmentThatLostAcknowledgedEntries` and `singleMemberRefusesToStartWithoutItsRaftDirectory` failed before. The tester's script passed three times.

The history test's mutant that skips the sync of the log's directory used to lose commits silently. All three coordinators now notice the loss and wait, so its expected violation is `RECOVERY` and no
longer `DURABLE`.

## Cost

See L3. A copy of the directory of a running single coordinator may be refused, if `commit` was copied after the log. A directory of 0.3.0 is protected from the first command that it applies.
