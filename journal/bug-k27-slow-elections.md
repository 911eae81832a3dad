# K27: two slow elections were unexplained

Seen in the [history test](history-test.md) on separate machines: three connected coordinators of five had no leader for 9.1 s, and in another run for 11 s.

## The adaptive timeout

The guess for the 11 s was that earlier stalls had raised the election timeouts. An experiment with five processes confirms that this suffices. One follower was stopped three times, for 1.3, 1.5 and
2.6 s, which raised its minimum timeout to 8 s. Then the leader and another follower were killed.

| Three alternating runs | Time to the next leader |
|---|---|
| Without the stalls | 1.3, 1.3, 1.5 s |
| With them | 8.6, 8.2, 8.4 s |

A follower refuses its vote until it has not heard the leader for its own minimum timeout. If its vote is needed, the slowest member sets the pace, and a candidate then retries after its own timeout. That
is within the documented 16 s after repeated stalls, so nothing was changed. Granting votes after the base timeout would let one member without stalls depose a slow leader, which the adaptive
timeout is there to prevent.

## Stale connections

The guess for the 9.1 s was that each pooled connection to a member's earlier process failed one vote request. Today the pool closes all idle connections to a peer when one in use fails. That run
needs separate machines and was not repeated, so its cause stays unconfirmed.
