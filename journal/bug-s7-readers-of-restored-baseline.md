# S7: a former reader learned the row count of a restored snapshot

**Found by** a review of the code, and reproduced on real processes.

**How it showed.** A cluster was emptied, and its backup restored. A reader was then removed from yesterday's snapshot. That user still got the report of today's check, with yesterday's row count, and could submit such a check.

**Cause.** `SeriesHistory` keeps the readers of a deleted snapshot, and the restore added that snapshot again under its id. `findBaselineAccess` preferred the recorded readers, and `BaselineSelector` merged them with the current ones.

**Fix.** Both ignore the record while the snapshot exists. Its next deletion replaces the record. `getAccess` and the checks of 0.3.0 already preferred the existing snapshot.

**Test.** `RowCountChangeTest.usesTheCurrentReadersOfASnapshotThatWasDeletedAndRestored` got 200 for both requests before the fix.

**Cost.** None known.
