# S6: a snapshot's reader did not have to be a user

Fixed in release 0.5.0; see [user-ids](user-ids.md). The rest describes release 0.4.0.

**Found by** a review of the checks of readers: uploads and `snapshot grant` had one that `snapshot create` lacked.

**How it showed.** `snapshot create --readers ghost` succeeded. A user who was later added as `ghost` read the snapshot's results.

**Cause.** The creation checked only the form of each name.

**Fix.** It refuses a reader that is no user, before the scan. A repeated request still returns its stored snapshot if a reader has been revoked since. `snapshot grant` now
makes its check after the read barrier, so that a deposed leader cannot refuse a new user.

**Test.** `UserIsolationTest.refusesAReaderThatIsNoUserUnlessTheRequestIsRepeated` got 200 before.

**Cost.** A script that names a revoked reader for each new snapshot exits with 2.

**Limits.** Existing snapshots keep such readers. A revoked name also stays a reader, because revoking and adding a user is how a token is replaced.

**Test of the remainder.** `UserIsolationTest.grantsNothingToANewUserWithTheNameOfARevokedReader` is expected to fail.
