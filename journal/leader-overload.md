# Keeping the leader responsive under bursts

Two bursts deposed the leader: 200 concurrent `POST /jobs` of 4 MB from one user, and the first contact of 1,000 workers.

All runs below: three coordinators with 2 GB of heap, TLS on loopback, on a 32-core machine whose load average was 35 to 58 from other
work. Each figure is one run. "Before" is 799df62.

## Large bodies

A body of a million one-letter column names takes tens of megabytes once parsed, and 200 were parsed at once. Now a user has four
large bodies in progress, the others wait in their sockets, and one is parsed at a time. Waiting was chosen over an immediate 429,
because a chunked body's length is unknown and most are small.

| One core for each coordinator | Responses | Leader changes |
|---|---|---|
| Before | None within 40 s | 1 |
| After | 182 answered, 18 refused after the wait of 20 s (14 of them saw the connection close while sending) | 0 |

## Handshakes

The guess was that TLS handshakes, which compute without yielding, fill the queue of the virtual threads ahead of Raft messages. They
now compute under one permit for each processor, with a separate queue for coordinators. The measurements do not confirm the guess:
the earlier build kept its leader too.

| Load | Cores | Before | After |
|---|---|---|---|
| 1,000 handshakes with each coordinator | One each | 15 s, no leader change | 17 s, no leader change |
| 1,000 simulated workers register | One each | 36 s, no leader change | 35 s, no leader change |
| The same | One for all three | None registered in 60 s, no leader change | 13 registered in 60 s, one leader change |

The last row is unsolved. A likely cause is that handshakes exceed their timeout and start again, so that the work is wasted.
Admitting whole handshakes in arrival order, or spreading the workers' first attempts, was not tried.

On 32 machines of 4 cores, 1,000 real workers registered in about 38 s, and the leader kept its first term through a snapshot and a job.

## Slow listings

A listing holds its memory while its client reads, and two took the whole budget. Spooling to disk would cost gigabytes for each
download. Now one user's listings get half of what the other users leave, and a listing with less memory takes more passes.
