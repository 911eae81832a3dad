# L15: one unreadable copy of an upload stopped its repair

**Found by** an independent tester of the fixes to coordinators and uploads.

**Symptom.** The first of three copies became unreadable, with its size and time unchanged, and another holder died. Every round logged "cannot copy it", and the upload stayed on its one readable copy.

**Cause.** `UploadRepairer` always read from the first verified copy. It discarded that verification, which lasts a day, after a wrong checksum but not after a failed read.

**Fix.** A failed attempt names one worker: the source after a read, the target after a write, and after a wrong checksum the source unless it verifies again. That worker loses its verification and is
excluded for the rest of the round, and the repair selects again. No surplus copy is deleted in a round with a failure.

This also fixes the same mistake for targets, which the tester had read from the code: a worker that could not write, and was the only one on its host, was selected in every round.

**Rejected.** Verifying the source after every failure is simpler, but one target with a broken disk would then make a worker read the whole file every 3 s.

**Tests.** `UploadRecoveryTest.repairsFromAnotherCopyIfTheFirstHasBecomeUnreadable` and `skipsAFailingWorkerThatIsTheOnlyOneOnItsHost` failed before.

**Cost.** None in a round without failures.
