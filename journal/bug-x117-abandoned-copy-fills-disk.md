# X117: after a leader's pause, a result that fitted ended `partial disk_full`

**Found by** an independent tester of the operator's tools, in 2 of about 25 pauses, with room for less than twice the result.

**Cause** (from the source). A follower keeps its copy of the paused leader's file until its request times out, after up to 10 s. If it is elected sooner, it stores the result again beside that copy. The driver took `DISK_FULL` for final.

**Fix.** For 15 s after its worker has seen a new term, a driver delivers the result again after `DISK_FULL`, once a second.

**Rejected.** Cancelling the growing copies at an election: a finished copy that was never committed, and the old leader's own file, take the same space. Retrying always: every real `disk_full` would come late.

**Test.** `DriverHostTest.deliversAgainToAFullDiskOnlyAfterAChangeOfLeader`.

**Cost.** A result that does not fit ends its job up to 15 s later, if the leader has just changed.
