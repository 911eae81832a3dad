# L18: a damaged or empty backup replaces the good one

**Found by** the search for other cases of [L7](bug-l7-failed-backup-empties-link.md), whose table has the three ways.

**Cause.** `backup create` verified its file after the rename, and did not sync the directory. It also took the state of coordinators that awaited their restore for a state worth saving.

**Fix.** It verifies first, syncs the directory, and replaces a backup with that of an empty cluster only if the former is empty too.

**Test.** `BackupFileTest`.
