# K37: unauthenticated peers could occupy the coordinators' handshake queue

Noted as a cost of [certificates for each node](service.md).

## How it showed

A client states its role before TLS, and the role selects a queue for the processor. Anyone who reached the port could put thousands of handshakes ahead of a coordinator's.

## Options

| Option | Outcome |
|---|---|
| Prove the role with an HMAC of the admin token | Rejected: it would go to a server that is not yet authenticated, and the token differs during its replacement |
| Admit only the addresses of `--coordinators` | Rejected: it needs a lookup for each connection, and fails behind NAT |
| Limit the share of each address | Chosen |

## Fix

At most 16 handshakes from one address use that queue at once, which is what four coordinators can open. Further ones use the queue of the workers, so none is refused.

This bounds the delay by the number of addresses that a stranger has. It is no defence against a flood: 4,096 silent connections still keep a node from accepting others until they time out. The node
ports belong behind a firewall.

## Tests

`HandshakeTest.limitsTheShareOfOneAddressInTheQueueOfCoordinators` failed before.

## Cost

None.
