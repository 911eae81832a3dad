# Revoking keys, and what stays trusted

## Revocation (K34)

**Problem.** A discarded disk held a key that every node accepted for up to 730 days, and that key reads every data root. The only remedy was a new CA with all nodes stopped.

These were compared on paper; only the last was built.

| Option | Why not, or why |
|---|---|
| An X.509 revocation list | It names serial numbers. A renewal overwrites the CA's only copy of the earlier certificate, which is the one on an old disk |
| Accept only registered workers | A removed worker registers again by itself, and a leaked key of a current worker has a registered id |
| A list in the replicated state, sent with heartbeats | One command, but a restore or a forced rejoin would undo a revocation, and a restarted worker would accept the key until its first heartbeat |
| **A file of node ids and times among each node's credentials** | It covers every earlier certificate, needs no quorum, and is as trusted as the `ca.pem` beside it, so it needs no signature. The cost is that the operator must copy it to every node, as for a renewal |

A certificate's validity starts one day before it is issued, in whole seconds. The revocation records that start for the present moment, and a later issue starts at least a second after it,
so `revoke` and `issue` in the same second work.

Each node rereads the file every second on a thread of its own, and only ever adds to what it knows, so a file that is half copied undoes nothing. The check runs after each handshake, on both ends,
and at each tick of an open connection. Nothing was added to the path of a message.

Clients do not read the list. A coordinator's directory also holds the admin token, so its leak still needs new credentials.

## One worker's key reads everything (K33)

This follows from the method. Rows are repartitioned by hash over all workers, so each receives a share of every table that is profiled, and a driver may run on any worker and fetches
whole rows as witnesses. Signed grants for each job would narrow a key to the tables that are profiled while it is held; for a nightly job that is all of them within a day. They were not built.

False results cannot be excluded at all. A reducer that reports "no violation" because there is none, and one that lies, send the same message. Only repeating each check on another
machine separates them, at twice the cost of the job. The manual states this as the trust model, and the remedy for a leak is revocation.

## A snapshot's name can be probed (K40)

Readers, contracts and foreign keys address a snapshot by its name alone. A creation under a free name must succeed, and one under a taken name must not, so the answer tells which it was,
whatever its text. A namespace for each owner would hide it, but would make `orders` in a contract mean different tables to different readers, which is a way to a wrong answer.
The owner and the content stay hidden, and the manual says to put nothing secret in a name.

**Tests.** `NodeTrustTest`, `SnapshotNamePrivacyTest`. The expected failures of K33 and K40 are gone, since neither is a promise.
