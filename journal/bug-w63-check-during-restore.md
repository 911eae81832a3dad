# W63: a check during an unfinished restore passed a loss of rows

**Found by** an independent tester of the fixes to restores.

**How it showed.** After an interrupted restore, the admin checked a night of 501 rows after one of 1,000. It passed `max_decrease: 10%`, and its pass made the next night pass too.

**Cause.** Passes arrive with the restore's last command, and failed checks with their jobs. Without them, a night that had failed became the baseline.

**Fix.** No job is admitted until the restore has finished. `submitJob` tests this before it selects a baseline. A first attempt tested it at admission, where the restore could have finished after the selection.

**Test.** `BackupTest.refusesANewSnapshotUntilARestoreHasFinished` failed before the fix. The tester's script was not run again.

**Cost.** The admin cannot run a job before the restore is repeated. Other users could not before, either.
