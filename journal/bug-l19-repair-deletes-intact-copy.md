# L19: the repair deleted the only intact copy of an upload

**Found by** an independent tester of the operator's tools.

**Symptom.** One copy had a bit error since its last verification, and the other gave EIO for some seconds. The repair deleted the second, and no intact copy was left.

**Cause.** A read error counted as damage. The repair deleted the target's copy before it read the source, and trusted a verification of up to a day ago. The deletion of surplus copies trusted it too.

**Fix.** A worker writes to `.partial`, verifies the checksum, syncs, and renames it over the old copy. An unreadable copy stays in the manifest and is never surplus. The selected copies are read again before a surplus one is deleted.

**Rejected.** Staging under another upload id, as a repeated upload does, needs a log entry for each attempt, or leaves the file until its expiry after a change of leader.

**Tests.** Both tests of `UploadCorruptionTest` failed before. `UploadStoreTest.keepsItsCopyIfTheReplacementHasAWrongChecksum` covers the worker.

**Cost.** Space for a second file while a damaged copy is replaced, and one read of each kept copy before a surplus one is deleted. The last chunk's timeout covers both the checksum and the sync. Two messages between nodes have a checksum.
