# H37: a result waited for a follower whose disk hung

**Found by** an independent tester of the fix for H35.

**Symptom.** One follower's disk hung, and the other was paused for 8 s. The jobs whose results were being stored stayed `running` until the disk resumed, although new jobs completed.

**Cause.** `ReplicatedFiles.copyToQuorum` asked each peer once. After the paused one's copy had failed, only the hung one could complete the majority.

**Fix.** A failed copy is repeated every 2 s while any first request is pending.

**Rejected.** Repeating while any request is pending: two unreachable peers could keep each other's retries alive for ever. A timeout would fail large results on slow disks.

**Test.** `ReplicatedFilesTest.repeatsAFailedCopyWhileTheOtherFollowerIsStalled` failed before the fix. The tester's script passes.

**Cost.** A follower with a full disk is asked again while the other one copies.
