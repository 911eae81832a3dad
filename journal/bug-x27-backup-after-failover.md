# X27: a backup whose download was cut always failed

**Found by** an independent tester of the fixes to coordinators and uploads.

**Symptom.** The leader was killed while it sent a backup. The command found the new leader, and exited with "the resumed download differs".

**Cause.** A resumed download must start with the same bytes, but each `GET /backup` has a new id and time, and the state of its own moment.

**Fix.** `backup create` discards its temporary file and starts a new backup, up to three times.

**Not changed at first.** Bytes that went to a pipe or a device cannot be withdrawn, so that case still ended with status 1. Spooling to a temporary file would need local space for the whole
backup, which those who write to a pipe may lack. The tester's script used a pipe to time the crash; an adapted copy writes a file, and pauses the command instead.

**Tests.** `ScriptedCoordinatorTest.startsABackupAgainAfterItsDownloadWasCut` failed before.

**Cost.** The new leader verifies the results twice: for the attempt to resume, and for the new backup.

**The pipe.** The backup now waits in an unlinked temporary file until it is whole. The objection above is met by a limit of half of the free space, after which, or after a failed write, the bytes are passed on as before.
Resuming the same backup was rejected: the next leader would need the earlier state and all its files. The reader of the pipe now gets its first byte only after the download.

**Test of the pipe.** `DeferredOutputTest`, and `ScriptedCoordinatorTest.startsABackupIntoAPipeAgainAfterItsDownloadWasCut`, which failed before.
