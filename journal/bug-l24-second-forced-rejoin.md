# L24: a second forced rejoin reused the terms of the first

**Found by** an independent tester of the operator's tools; a remainder of [L8](bug-l8-excluded-coordinator-returns.md).

**How it showed.** C was excluded. Later B was excluded, after A had lost its disk and C had returned. B then started on its disk, reported ready, lacked later changes, and as the leader had a result deleted everywhere.

**Cause.** A forced rejoin added a constant to the highest known term. Only B knew the terms of the first one, so two different histories had equal terms, and matched.

**Fix.** The new term is also above the time in microseconds, so a later forced rejoin has higher terms.

**Rejected.** A random offset would tell the histories apart, but half of the time the older one would win the next election.

**Test.** `RejoinGuardTest.keepsNoLostEntryOfAnEarlierForcedRejoin` kept the lost entry before the fix. Its first version required the member to stop, and so failed after the fix too:
the member joined with the cluster's entries, and without the lost one. The tester's script passes.

**Cost.** Terms have 16 digits afterwards. If the second coordinator's clock is behind by more than the time between the two commands, their order is wrong; emptying the excluded directory, as the manual says, needs no clock.

**Expected failure.** In `ToleranceLimitTest.keepsCommitOfSecondForcedRejoinWhenTheClockOfTheFirstWasAhead`, the member that the second command excluded wins the election after a restart of all, and an acknowledged entry is lost.

**Since 0.5.0.** A forced rejoin now starts a new cluster id instead of using the clock: see [watermark](watermark.md), which replaces the expected failure.
