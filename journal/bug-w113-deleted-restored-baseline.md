# W113: deleting a restored baseline revived a load that the restore had undone

**Found by** an independent tester of the fix for [W62](bug-w62-reloaded-night-loses-pass.md).

**How it showed.** A night of 1,000 rows passed, and was backed up. It was loaded again with 5 rows, the cluster was emptied and restored, and the restored snapshot was deleted. A next night of 5 rows then passed.

**Cause.** Of the deleted snapshots of one name, the last in `SeriesHistory` counts. A snapshot that was deleted for the second time kept its first position there.

**Fix.** Each deletion moves the snapshot to the end. A snapshot that is known only from a report keeps its position, since it is added whenever it is used.

**Test.** `RowCountChangeTest.ignoresALoadThatARestoreHasUndone` got `passed` before the fix.

**Cost.** None known.
