# X21: four running coordinators of five waited, contrary to the manual

**Found by** an independent tester of the operator's tools. The manual was wrong; the code cannot safely do what it said.

**Symptom.** Of five coordinators, D and E were killed, and C restarted. D started again with its disk. The manual said that the wait ends when "one of the two returns", but C and D waited for E.

**Cause.** A restarted coordinator needs three members that have caught up, or an answer from all. Only A and B have caught up. The sentence holds only if D was paused or cut off, and did not restart.

**Why the code must wait.** Five coordinators promise to lose nothing with two old disks and any crashes or partitions. Take two executions in which A and B are cut off for a while, and never restart.

1. Nothing is committed meanwhile. C, D and E stop, and C and D start with their current disks.
2. C, D and E elect a leader and commit x. They stop, and C and D start with copies of their disks from before that election.

A, B, C and D have the same bytes and get the same messages in both. If they elect a leader in the first, they do so in the second, and lose x, which only E has. Counting a restarted member whose disk looks intact
is the rule that [once lost a job](rejoin-guard.md#whose-reply-counts). That A or B led until it lost its majority proves nothing about later terms, as in [K26](bug-k26-running-majority-waits.md).

**Fix.** The row in `docs/guarantees.md` now tells a coordinator that resumes from one that restarts. Starting E, on an empty directory if need be, ends the wait.

**Tests.** `RejoinGuardTest.keepsEntryThatTwoOfFiveDisksLost` shows the loss that the wait prevents. `ToleranceLimitTest.electsLeaderWhileOneOfFiveIsDownAndTwoHaveRestarted` is an expected failure. The tester's script asserts the old sentence, and therefore still fails.

**Cost.** None beyond the wait itself.
