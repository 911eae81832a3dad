# W38: a restore revives an obsolete cluster size, and a job runs on a subset

**Found by** an independent tester of the operator's tools.

**How it showed.** The backup had size 2, and the cluster had since grown to 3. After the restore, with the third worker not yet up, a snapshot had 2 of 3 shards, and a `complete` job had two false keys.

**Cause.** A missing worker is noticed by its registration, or by the declared size. A restore has no registrations, and an old size.

**Fix.** A size that comes from a backup does not vouch for a snapshot until `cluster set-size` is run again. A size that was declared on the empty cluster before the restore does. The command that finishes
a restore carries the flag, so older logs replay as before.

**Rejected.** Dropping the size. It is still a lower bound for the copies of an upload, and for the workers of a shared table.

**Cost.** One more step in a restore. Until then, snapshots need `--expect-shards`.

**Test.** `BackupTest.reliesOnARestoredClusterSizeOnlyOnceItIsDeclaredAgain`.
