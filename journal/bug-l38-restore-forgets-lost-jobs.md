# L38: after a restore, a backup replaces the last copy of a lost result

**Found by** an independent tester of the operator's tools, in the family of [L28](bug-l28-backup-replaces-last-upload.md).

**Symptom.** A disk damages a result, so the nightly backup refuses to replace its file. The operator writes a backup under another name, and restores it on a new disk. The next nightly backup replaced the file with status 0.

**Cause.** The backup dropped the job from its state, and named it only in the manifest, which a restore ignores. The restored cluster had every commit of the earlier file and lacked the job, which is what a deletion looks like.

**Fix.** The backup keeps the job, as `failed` with the reason `result_lost`. Every later backup names such jobs as lost, until they are deleted. Its owner also learns why the result is gone.

**Rejected.** Restoring the job as `complete` without its file: the coordinators would look for that file without end. A list of ids in the settings: `job delete` could not clear it.

**A tester of the fix found two gaps.** `prune --keep-last` deleted the restored job, since it retains no failed one; only `job delete` now removes it, since a limit by owner would not protect the job of an earlier backup, whose owner is unknown (`PruneLostResultTest.keepsALostJobAfterARestore`).
And a backup of 0.5.0 has such a job only in its manifest, so a restore now adds a job with that id, of the admin and on the snapshot `unknown` (`BackupTest.namesALostResultThatOnlyTheManifestOfAnEarlierReleaseHas`).

**Test.** `BackupTest.namesALostResultAgainAfterARestoreUntilItsJobIsDeleted`.
