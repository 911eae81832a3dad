# K25: mass registration on one core

Recorded as unsolved in [leader-overload.md](leader-overload.md): with three coordinators on one core, 13 of 1,000 simulated workers had registered after 60 s, and the leader changed.
The stall was not reproduced, and nothing was changed.

## Experiment

Three coordinator processes shared one core, with TLS and without startup caches. One other process ran 1,000 transports with the workers' own `LeaderClient`, and sent heartbeats. The machine's load
average was 34 to 92 on 32 cores.

| Other load on that core | Workers registered | Coordinators' CPU time | Leader changes |
|---|---|---|---|
| That of the machine, three runs | 39, 75, 175 after 20 s; all within 50, 30, 30 s | 48, 30, 31 s | 0 |
| 16 busy loops as well, one run | 4 after 60 s, 223 after 100 s, all after 110 s | 40 s | 0 |

## Explanation

The guess had been that handshakes time out and start again. The CPU time contradicts it: a run that took three times as long needed no more. Handshakes take turns at each step, so nearly all finish at
the end, and a count after 60 s says little. The only failures were the workers' searches for the leader, whose 2 s timeout leaves the connection in place.

The earlier run's change of leader did not recur. A handshake gets 120 s, so a core that is slower still may show the guessed collapse; that was not tried.
