# K39: a restore revives revoked access

Fixed in release 0.5.0; see [restore](restore.md). The rest describes release 0.4.0.

**Found by** a review of the documented limits.

**Symptom.** A token or a reader that was revoked after a backup works again after its restore.

**Why it stays.** A restore runs on coordinators without state, so the only record of the revocation is gone. Two histories, one with the revocation and one without, give the restore the same
input, and it must keep the token in the second. Workers cannot stand in: they start after the restore, and may be lost too. Invalidating every token and reader would be safe, but breaks the
promise that a backup brings them back.

The restore prints each user that it revives, and the procedure has a step to revoke them again. A backup after each revocation closes the gap.

**Test.** `BackupTest.keepsATokenRevokedAfterARestore`, an expected failure.
