# W96: an upload that expired during a restore lost its pass

**Found by** an independent tester of the operator's tools.

**How it showed.** A night's upload was deleted, uploaded again with 1,000 rows, and passed. The backup was restored after its expiry. The next night's 500 rows then passed `row_count_change`.

**Cause.** Users' deletions wait for the end of a restore, which records the backup's deleted snapshots. The expiry did not wait, so the first upload was recorded after the second, and counted as its replacement.

**Fix.** The expiry waits too.

**Test.** `UploadRecoveryTest.deletesAnExpiredUploadOnlyAfterTheRestoreHasFinished` failed before the fix. The tester's script passes.

**Cost.** The files of an expired upload can stay until an interrupted restore is repeated.
