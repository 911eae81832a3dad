# K20: an upload was confirmed with one copy

**Found by** a review of the documented limits, and shown by an independent tester of confirmed state.

**Symptom.** With two of three workers down, `upload` exited with 0. The loss of that one disk lost the file.

**Cause.** The leader took up to two of the live workers with space, and was content with one. It also ignored hosts, so both copies could share a disk.

**Fix.** `UploadPlacement` requires two synced copies if more than one worker is registered or declared. The declared size matters while a cluster starts and after a restore,
when only some workers have registered. The dry run makes the same check, so that a client learns the cause before it sends a large file. Copies go to different hosts
where there are any, and the repair moves one when another host appears.

With [three copies](bug-k21-all-copies-lost.md) on three workers, one broken disk would have failed every upload. A worker whose write fails is therefore dropped while two remain.

**Tests.** `UploadRecoveryTest`: `refusesAnUploadThatWouldHaveOneCopy`, `keepsCopiesOnDifferentHosts`, `omitsAWorkerThatCannotWriteWhileTwoCopiesRemain`.
`AnalystCommandsTest` asserted that an upload to one worker of two succeeds; it now asserts the refusal.

**Cost.** A cluster of two workers accepts no upload while one is down or full.
