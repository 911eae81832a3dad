# K70, K71: two tests failed once in a full run

Both causes are from the source and the failures' output; neither was reproduced.

**K70, a fault of the product.** `CheckpointRecoveryTest.continuesAnEnumerationFromItsFinishedRegions` found no region in the checkpoint. A stopped driver's enumeration fails first, which discards its output, and the log is closed only afterwards.
A checkpoint in between replaced the one that had the finished regions. That costs time, and no answer. No checkpoint is now saved for 2 s after a failed enumeration, unless another one starts. The test is unchanged.

**K71, a fault of the test, and a likely cause of R57.** `WebFailoverTest.completesASignInOnceALeaderExists` was signed in at the former leader without a further term. It uses the admin's token, which cannot be revoked, and so needs no majority: the leader accepts it until it steps down.
The test now waits for that before it signs in. Its assertions are unchanged, and `DeposedLeaderSessionTest` covers the tokens of users.
