# X27: a backup whose download was cut always failed

**Found by** an independent tester of the fixes to coordinators and uploads.

**Symptom.** The leader was killed while it sent a backup. The command found the new leader, and exited with "the resumed download differs".

**Cause.** A resumed download must start with the same bytes, but each `GET /backup` has a new id and time, and the state of its own moment.

**Fix.** `backup create` discards its temporary file and starts a new backup, up to three times.

**Not changed.** Bytes that went to a pipe or a device cannot be withdrawn, so that case still ends with status 1, and the manual says so. Spooling to a temporary file would need local space for the whole
backup, which those who write to a pipe may lack. The tester's script used a pipe to time the crash; an adapted copy writes a file, and pauses the command instead.

**Tests.** `ScriptedCoordinatorTest.startsABackupAgainAfterItsDownloadWasCut` failed before.

**Cost.** The new leader verifies the results twice: for the attempt to resume, and for the new backup.

**Test of the remainder.** `ScriptedCoordinatorTest.startsABackupIntoAPipeAgainAfterItsDownloadWasCut` is expected to fail.
