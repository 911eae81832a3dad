# X70: three large results blocked small jobs past their timeouts

**Found by** an independent tester of the operator's tools.

**Symptom.** With one follower down and the other at 16 Mbit/s, three listings of 48 MB kept a job on 100 rows `running` for 75 s, despite its timeout of 5 s.

**Cause.** The three copy permits for each peer, from [H35](bug-h35-pending-copies-exhaust-follower-heap.md), went to files of any size in arrival order.

**Fix.** Files above 4 MiB hold at most two of the three permits. The bound on a follower's heap and carrier threads is unchanged.

**Rejected.** A fourth permit for small files could block all four carrier threads of a follower whose disk hangs.

**Test.** `ReplicatedFilesTest.commitsASmallFileWhileLargeCopiesArePending`. In one run of the tester's script, each of 23 small jobs completed within 2.4 s.

**Cost.** A result above 4 MiB waits while two such results are being copied, instead of three. This was not measured.
