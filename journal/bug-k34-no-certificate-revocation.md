# K34: a certificate cannot be revoked

Fixed in release 0.5.0; see [trust-model](trust-model.md). The rest describes release 0.4.0.

**Found by** a review of the documented limits.

**Symptom.** After a node's credentials are issued again, its old certificate is still accepted, even by a worker that got its own credentials later.

**Cause.** A node trusts every unexpired certificate of the CA, and there is no revocation list. Renewal of one node at a time relies on the old certificates staying valid.

**What an attack needs.** A copy of a node's `node.key` and `node.pem`, such as from a discarded disk, that is under 730 days old, and a route to the node ports. A worker's key then gives
what [K33](bug-k33-workers-trust-each-other.md) describes. A coordinator's key also gives the Raft and upload requests, and its directory has the admin token.

**What a fix would take.** A command that signs a revocation list with the CA's key; a way to deliver it that does not depend on Raft, which itself runs over these connections; a check in each
handshake, also against an older list; and closing the connections that are already open. Clients would need the list for a coordinator's HTTPS certificate. It was not attempted.

**Way around it.** Replace the CA, with all nodes stopped. `NodeTrustTest.refusesAnEarlierCertificateAfterTheAuthorityIsReplaced` shows that this ends the old certificates.

**Test.** `NodeTrustTest.refusesACertificateThatWasReplacedBeforeTheWorkerGotItsOwn`, an expected failure. A fix would add its revocation step to the test.
