# W63: a check during an unfinished restore passed a loss of rows

**Found by** an independent tester of the fixes to restores.

**How it showed.** After an interrupted restore, the admin checked a night of 501 rows after one of 1,000. It passed `max_decrease: 10%`, and its pass made the next night pass too.

**Cause.** Passes arrive with the restore's last command, and failed checks with their jobs. Without them, a night that had failed became the baseline.

**Fix.** No job is admitted until the restore has finished. `submitJob` tests this before it selects a baseline. A first attempt tested it at admission, where the restore could have finished after the selection.

**Test.** `BackupTest.refusesANewSnapshotUntilARestoreHasFinished` failed before the fix. The tester's script was not run again.

**Cost.** The admin cannot run a job before the restore is repeated. Other users could not before, either.

**A restore that 0.3.0 began** blocks no job ([X59](bug-x59-upgrade-with-unfinished-restore.md)), so the loss still passed there. `row_count_change` is now refused if a snapshot of an earlier release,
from the start of its limits on, has no known check. A series that has been checked since, or was created after the upgrade, continues.
Three cases of `UnfinishedRestoreTest` failed before. On real processes (one run), the check was refused, and failed rightly after the repetition.

If that restore cannot be repeated, such a series needs one pass with `--previous-snapshot`. A missing check is not noticed if another check of its snapshot was restored,
and a series of which no snapshot was restored starts again, with `SKIPPED`.

**Test of the remainder.** `UnfinishedRestoreTest.refusesASeriesOfWhichOnlyAnotherCheckIsRestored` is expected to fail.
