# Telling a busy link from a failed worker

## Problem

With one of 32 links at 200 Mbit/s, a job retried six times and was `held`, although no node was down. On 200 machines, live workers were taken for
failed four times. The rule was that a connection with requests fails after 5 s without a byte.

Eight machines with one link at 50 Mbit/s reproduce it. `ss` showed the bulk connections to that node with a congestion window of 1 or 2, over 50
retransmissions, and a retransmission timer in backoff. New connections to it got their greeting in 0.8 and 2.1 s. So single connections stall
while the node is reachable.

## Options

| Option | Outcome |
|---|---|
| A longer timeout | Not built: it would delay the recovery from every real failure. |
| Count any data from the peer, on any connection | Not built: it hides a cut of only the connections that this node opens. |
| Probe on new connections, which have no backoff | Chosen |

After 2 s of silence, a probe starts every 0.5 s. It connects and has one byte echoed, which proves both directions and a running process.
An answer grants 20 s, and probing goes on. A dead, paused or cut-off peer answers none, and fails after 5 s as before. A connection that stays
stalled for 120 s is closed regardless. Probes are not authenticated; they can only delay a failure by that much.

| Failed requests in 18 s of all-to-all traffic, two alternating pairs | Before | After |
|---|---|---|
| 8 machines, one link at 50 Mbit/s | 12, 16 | 0, 0 |

A process that does not run at all for the timeout, as in a very long garbage collection, still counts as failed.

## Busy carriers and lost probes

At full size, eight retries still named reducers that were up. The trace does not give the cause, but the code showed two:

- Both ends of a probe ran on virtual threads. With all carriers busy at either end, no probe was answered, while the event loop kept counting. Now the loops send and answer probes.
- A link that drops a third of its packets can lose all seven probes. A node that has moved over 256 KB in some tick of the last 20 s now asks its membership: a peer that the leader still hears gets 20 s.
  So under load the leader's verdict is the only one that fails a worker quickly, and that takes about 6.5 s. A cut between two loaded workers takes 20 s to notice, and 5 s between idle ones.
  Always asking the leader was not chosen, since it would slow the recovery from every cut link.

150 nodes of one process sent blocks of 256 KB with TLS to one node, through a bridge whose port had 20 Mbit/s and a queue of 30 packets. It dropped about 36% of the packets. Failed requests in 45 s:

| 0.4.0 | Probes on the loops | And the leader's report, simulated |
|---|---|---|
| 4, 7, 40 | 0, 0 | 0, 0, 0 |

So this experiment does not show a need for the leader's report. Only `SocketTransportTest`, whose proxy drops every probe, separates the last two.

Two earlier setups misled. With the queue on the senders' own interface, both builds had up to 223 failures, and those of the new one were all the kernel's `ETIMEDOUT`, which no detector affects.
With a queue that is limited in bytes, neither build had any, probably because the small packets of a probe always fit.
