# K38: liveness probes are unauthenticated

Noted when [probes](failure-detection.md) were added. Open.

## How it shows

Whatever answers at a silent peer's address delays the failure of its requests from 5 s to at most 120 s. No result changes.

## Why it was not fixed

The delay needs a party that holds the peer's address while the old connection is neither answered nor reset. A machine that takes over the address by accident resets it.

| Option | Outcome |
|---|---|
| A TLS handshake as the probe | Rejected: probes run twice a second, exactly when the link or the peer is overloaded |
| An HMAC with a key exported from the stalled session | Not built: it leaves connections that stall in their handshake, and needs a table of sessions on the server |

Neither stops someone on the path, who can pass the probes on to the real peer and hold back the other connection. That gives the same 120 s.

## Tests

`SocketTransportTest.ignoresProbeAnswerOfAnotherCluster` is expected to fail.
