# L23: the advice of `force-rejoin` deleted the last copy of a result

**Found by** a review of the operator's tools.

**Symptom.** One follower's disk was too full for a result, the leader's disk was lost, and the third coordinator was down. `force-rejoin` said to empty the third one's state directory.
After that, the job's result was `state_lost`, although it had survived the forced rejoin.

**Cause.** The advice is meant for a log with lost entries, but covered the result files too. The majority that stores a file need not be the one that has its log entry.

**Fix.** The command, the two errors with which a coordinator refuses its directory, and the procedure for replacing one now say to keep `files`. The coordinator serves these files, which are verified by their checksums,
and deletes those that the cluster does not refer to.

**Rejected.** Keeping the whole directory: a coordinator with lost commits exits, possibly before the others have copied its files.

**Tests.** `ForceRejoinTest` and `RejoinGuardTest.stopsExcludedMemberThatAppliedLostEntry` check the advice. `ReplicatedFilesTest.copiesTheLastCopyFromAnExcludedMemberThatKeptOnlyItsFiles` follows it, and needed no change of the coordinators.
With separate processes, all three had the result again, also if the excluded one had a lost commit.

**Cost.** None.
