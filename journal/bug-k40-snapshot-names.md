# K40: any user can learn that a snapshot name is in use

Part of the trust model since release 0.5.0; see [trust-model](trust-model.md). The rest describes release 0.4.0.

**Found by** a review of the documented limits.

**Symptom.** Creating a snapshot under another user's private name gets 409, and reading it gets 403 instead of 404.

**Why it stays.** Names are one namespace, by which readers address a shared snapshot. A creation under a taken name can neither succeed nor fail without telling, so answering reads with 404
would hide nothing. The fix is a namespace for each owner, which changes every command, contract and stored job that names a snapshot. It was not attempted. The owner and the content stay hidden.

**Test.** `SnapshotNamePrivacyTest`, an expected failure.
