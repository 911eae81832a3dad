# H29: a transient read error stopped the repair of an upload for a day

**Found by** an independent tester of the operator's tools.

**Symptom.** The only copy gave EIO during one verification. It was no source for a day, and nothing was logged.

**Cause.** `matchesChecksum` returned false for a read error, and that result was cached as damage.

**Fix.** The error is logged, and the copy is read again after 5 s plus 1 s for each 8 MiB.

**Test.** `UploadCorruptionTest.keepsAnUnreadableCopyWhileTheSourceIsCorruptAndRepairsFromItLater`.

**Cost.** A copy that stays unreadable is read and logged at that interval.
