# L22: a backup replaced the last intact copy of a result

**Found by** an independent tester of the operator's tools.

**Symptom.** One bit of a result file flipped on the only coordinator. The next `backup create` omitted that job, replaced the previous backup, and exited with 0.

**Cause.** The checks of [L18](bug-l18-backup-replaced-by-a-worse-one.md) before a replacement ignored `omitted_lost_jobs`.

**Fix.** A backup with lost jobs replaces only a backup that lists all of them as lost. Otherwise the command keeps the file, names the jobs, and exits with 2.

**Rejected.** Looking for the result's entry in the previous archive: a restore gives each file a new id, so the entry may have another name.

**Test.** `BackupFileTest.keepsThePreviousBackupIfAResultWasLostSince`.

**Cost.** A scheduled backup fails until the operator moves the file or deletes the jobs, also if they are newer than the file.
