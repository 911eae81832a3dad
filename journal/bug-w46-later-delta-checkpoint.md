# W46: an old Delta version was read although a checkpoint showed a later one

Found by an independent tester of the fixes to the connectors; the rest of W4. In an incomplete copy, `_last_checkpoint` named a missing version, or one worker had a
checkpoint without its commit. The snapshot had 30 of 60 rows.

## Cause

Delta Kernel treats `_last_checkpoint` as a hint, and ignores one that leads nowhere. Workers compared only their last JSON commits.

## Fix

The current version may not precede that of `_last_checkpoint`, on any worker. The file is read before the log is listed, so that a concurrent writer causes no such refusal.
A worker reports its newest commit, checkpoint or `.crc` file, of which all others need an equal copy. `--table-version` still reads an earlier version.

## Tests

`DeltaTableTest.refusesALogThatEndsBeforeItsLastCheckpoint` and `SharedTableTest.refusesDeltaCopiesIfOneShowsALaterCheckpoint`.

## Cost

One more read of a small file. A table that was created again beside the `_last_checkpoint` of its predecessor is refused until that file is deleted.
