# X121, X122: two retries still failed after their request had succeeded

**Found by** an independent tester of the fix of X91.

**X121, which that fix caused.** The retry of `snapshot create` with a manifest of 6,000 shards failed until its timeout. The replay answered without reading the body, so the server closed the connection while the client was still sending.
`IdempotentRequest` now reads the rest of the body for every route, and the uploads' own code for that is gone. Test: `RetryOutcomeTest.readsTheWholeBodyOfARepeatedRequest`.

**X122.** The retry of a restore advised emptying the coordinators if an upload of the backup had expired meanwhile. The restore was the one change without a key; its last command now has one.
Test: `RetryOutcomeTest.restoresABackupOfWhichSomethingWasDeletedSince`.
