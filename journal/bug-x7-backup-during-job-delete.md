# X7: a backup failed if a job was deleted meanwhile

**Found by** an independent tester of the operator's tools.

**Symptom.** Any user's `job delete` or `prune` during a backup of 110 MB ended it with "the resumed download differs".

**Cause.** The backup opened each result file when its turn came, and the coordinators had deleted it by then. A retry is a new backup with a new id.

**Fix.** While a backup is written, the leader's state counts its result files as referenced. The leader alone decides which files are live, so no
coordinator deletes them. Nothing is replicated for this. The backup is opened when the response is written, and closed in a `finally` block, so a
request that fails earlier holds nothing.

**Rejected.** Opening all files at the start needs a descriptor for each result. Omitting a deleted job needs the state at the end of the archive, which is a new format.

**Test.** `BackupTest.includesTheResultOfAJobThatIsDeletedDuringTheBackup`. It failed with `NoSuchFileException`.

**Cost.** The space of a result that is deleted during a backup is freed after it. A change of leader still fails a backup, and leaves the previous file.
