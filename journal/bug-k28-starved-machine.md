# K28: no leader lasted on a starved machine

Seen in the [history test](history-test.md), at load averages of up to 450, while the election timeout was fixed. The timeout has since been [made adaptive](raft-transport.md#the-election-timeout), but the case
stayed open, because stalls of over 5 s still break connections. It was not reproduced, and nothing was changed.

## A restart without processor time

Five coordinators were killed, and started again without startup caches on one core that they shared with 14 busy loops. That is the share of a load of 450 on 32 cores. In two runs, all were ready after 53 and
60 s, within a second of the moment at which the last one answered HTTP. Each run elected one leader.

## Stalls of over 5 s

Three coordinators each ran for 1 to 3 s and were stopped for 5.5 to 8 s, independently, for 90 s, while a client of each kept writing.

| `--silence-timeout`, two seeds | Leaders elected, the first included | Acknowledged writes | Longest time without one |
|---|---|---|---|
| 5 s | 2, 2 | 58, 64 | 33.7, 16.7 s |
| 25 s | 2, 2 | 40, 40 | 17.7, 42.6 s |

All were ready within 0.4 s of the last stall. A timeout that breaks no connection did no better, so an adaptive one was not built. Stalls that keep outlasting the longest election timeout, 8 to 16 s,
were not tried, and can still keep a leader from lasting.
