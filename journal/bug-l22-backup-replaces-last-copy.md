# L22: a backup replaced the last intact copy of a result

**Found by** an independent tester of the operator's tools.

**Symptom.** One bit of a result file flipped on the only coordinator. The next `backup create` omitted that job, replaced the previous backup, and exited with 0.

**Cause.** The checks of [L18](bug-l18-backup-replaced-by-a-worse-one.md) before a replacement ignored `omitted_lost_jobs`.

**Fix.** A backup with lost jobs replaces only a backup that lists all of them as lost. Otherwise the command keeps the file, names the jobs, and exits with 2.

That left the status 0 for a new file name or a pipe, so a script with dated names would still rotate the last copy away. A backup with lost jobs is now written, and ends with 3: the released
documentation gives 0 to a complete result and 3 to a partial one. Into a pipe the command had not even named the jobs; `ManifestRecorder` now reads the manifest from the stream.

**Rejected.** Looking for the result's entry in the previous archive: a restore gives each file a new id, so the entry may have another name. Writing no backup at all: one lost result would leave every later change without one.

**Tests.** `BackupFileTest.keepsThePreviousBackupIfAResultWasLostSince` and `reportsLostResultsOfABackupIntoAPipe`.

**Cost.** A scheduled backup ends with 2 or 3 until the operator deletes the jobs, also if they are newer than the file.
