# Transport between nodes

## Problem

A shuffle sends slices of 10 KB to 1 MB among 200 nodes at over 110 MB/s each, while compute threads use every core. A
silent peer must be noticed in about 5 s, and a busy one never taken for dead. A small job must not wait behind a large
one. A worker may have 1,000 peers and 110 MB in all.

## Decisions

The alternatives in this section were rejected by reasoning, and not built.

**Event loops on platform threads; only handlers and handshakes on virtual threads.** The plan was a blocking reader and
writer per connection on virtual threads. Virtual threads are not preempted, so handlers that compute or wait for a disk
would stop the heartbeats. A test spins on every carrier for twice the timeout. A loop also shares its buffers among its
connections: one holds a buffer only while its socket is full.

**A connection per active job, up to four a peer.** Interleaving frames on one connection is not enough. With 110 MB/s shared by
200 peers, each megabyte already in a socket buffer is two seconds. Above four jobs, a new one shares the connection with
the least recent traffic. Within a connection, messages alternate in frames of 256 KiB.

**Heartbeats answer any byte.** A ping can sit behind bulk data for longer than the timeout, so the server answers whatever
it receives. Silence is counted in ticks of the loop, so a node's own pause does not count against its peers. The first
version reset the count whenever a call began on an idle connection; calls with short timeouts would then never have
closed a dead connection.

**The window is at the sender.** A receiver that stops reading also stops reading heartbeats and cancellations. A request
counts as at most 1 MiB of the 16 MiB, or one large request whose handler waits for later ones would deadlock.

**A codec of our own for records.** Kryo and similar libraries serialize into one buffer, which is a further copy of a
100 MB array at each end. Here arrays of 2 KiB or more are attachments, copied once between the array and the native
buffer. Codecs come from declared types, so a message cannot name a class other than a registered request.

**HMAC first, then TLS on `SSLEngine`.** Loopback nodes never load the TLS classes, and strangers never reach them.
`SSLSocket` would keep record buffers for every connection and make a system call per 16 KB. All nodes share a certificate,
so the TLS session is bound to the HMAC exchange, which names the expected node, through ALPN.

## Measurements

Four pinned cores of an AMD EPYC VM, Temurin 25.0.3. The machine was busy, and consecutive seconds differ by up to 1.6x.

Encrypting and decrypting 16 KiB records with `Cipher`, one thread, ns per byte for both together:

| Cipher | First 64 MB | Next 64 MB | After 256 MB |
|---|---|---|---|
| AES-128-GCM (two runs) | 9.1, 10.2 | 1.0, 1.5 | 0.27-0.56 |
| AES-256-GCM | 6.2 | 0.7 | 0.56-0.58 |
| ChaCha20-Poly1305 | 3.5 | 1.4 | 1.07-1.09 |
| AES-128-GCM after 20,000 mostly small records (0.16 s) | 0.8 | 0.5 | 0.52-0.56 |

The intrinsics need C2, which we expected to cost seconds. It costs about 0.6 s of CPU once per process, and a warm-up
routine would save 0.4 s of that, so there is none. The cipher is AES-128-GCM.

`TransportBenchmark`, two nodes in one process on loopback, the last three seconds of each run. CPU is for both ends,
kernel included:

| Arguments | MB/s | CPU ns per byte | Another job's round trip, median |
|---|---|---|---|
| `2 262144 plain 0 10` | 1,285-1,833 | 1.1-1.6 | 0.7-1.3 ms |
| `2 262144 tls 0 10` (two runs) | 922-1,814 | 1.8-2.5 | 1.0-1.7 ms |
| `2 10000 plain 0 8` | 162-308 | 6.2-11.4 | 0.7-1.0 ms |
| `8 262144 tls 4 8` (eight nodes and four busy threads on the four cores) | 251-298 | not separable | 27-39 ms |

TLS adds roughly 0.7 ns a byte, or 8% of one core at 110 MB/s each way. A message costs 40-110 microseconds whatever its
size, so slices should be 100 KB or more. In the profile of the first row, waking idle cores is the largest item (about a
quarter), ahead of the kernel's copies (8%).

`planted` at 16 million rows on four workers of one core, on loopback: three alternating pairs of new clusters, with three jobs each.
The cost of TLS is visible only in the network threads, at 2% of a warm job's CPU time.

| | First job | Later jobs, mean (range) | Their CPU time | Of that, network threads |
|---|---|---|---|---|
| Plain | 44.7-59.3 s | 42.9 s (41.2-45.6) | 137 s (127-145) | 7.3 s |
| TLS | 51.0-57.2 s | 42.1 s (40.0-44.8) | 142 s (133-149) | 10.2 s |

The same at 32 million rows, on eight workers of an otherwise idle 32-core VM, in the order of the runs:

| | First job | Second job |
|---|---|---|
| Without TLS | 37.9, 17.4, 17.5 s | 19.4, 18.6, 17.0 s |
| `--tls-on-loopback` | 21.5, 18.3, 17.5 s | 17.9, 15.9, 15.4 s |
