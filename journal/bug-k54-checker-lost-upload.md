# K54: the history checker accepted a lost upload without regard to repairs

**Found by** a review of checks that were changed after they failed (747787f5). Judged by a developer who did not write the change.

**Verdict: too lenient.** The failure that led to the change was right: both copies were destroyed within two seconds. But the rule accepted `shard_unavailable` once the
first holders had been damaged at any two times, so a cluster that never repaired a copy would have passed.

**Fix.** `UploadChecker.mayBeLost` demands that faults damaged every holder of the first and of the last manifest, and a whole set of copies with no 30 s free of faults
in between: the first holders, or after such a pause any three workers. The audit uses the same rule, and no longer skips a history without faults.

**Test.** `HistoryCheckerTest.acceptsALostUploadOnlyIfNoCopyCanBeLeft`. Its histories with a repaired copy, and with a minute for a repair, passed before.

**Limits.** The local schedule leaves no 30 s free of faults, so there only the manifests show a repair. The 30 s are the promised 10 s and the checker's 20 s for a recovery.
