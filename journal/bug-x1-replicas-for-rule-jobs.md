# X1: checks and listings failed although a replica existed, or where they should be held

**Found by** independent testers of rules and listings, and of recorded histories.

**How it showed.** A rule with `where` failed with `invalid_input` if the worker with a shard's codes had lost its file, although another worker had a replica. A check or listing failed at once while
the only file was missing, if its codes were cached; with an empty cache it was held.

**Cause.** Both paths took a missing or changed file as final, "since it does not change back". A directory that is mounted again does. Conditions were evaluated only where the codes are.

**Fix.** A worker reports the shards whose files it cannot read. The driver has their conditions evaluated on any intact copy (`EvaluateConditions`), through the loop that also finds a copy for rows, and passes the
masks to the holder of the codes. Without a copy the job is held. It stays held during the next attempt to read, since confirming the cached codes would otherwise show it as running in between.
A job in one process, `explain`, and an upload that has lost every copy still fail: nothing can return there.

**Rejected.** Moving the shard's codes to the replica: that encodes the shard again for the sake of one bit a row.

**Test.** `RuleJobFilesTest.readsAnyIntactReplicaAndIsHeldWithoutOne`.

**Cost.** A check of a file that has changed for good is held until its timeout or a cancel, as a profile is, and reads that file again at each attempt.
