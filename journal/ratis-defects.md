# Defects of Ratis 3.3.1

Keymine uses Ratis 3.3.1. Its master branch at 4e7e63cf5 has 161 commits that the release lacks, of which 58 change the main code of the server, its API or
`ratis-common`. The title of each of those was read, and the diff of each that concerns the log, elections, snapshots, applying or shutdown. Three defects apply.

## A vote between a term check and its append (RATIS-2644)

A follower checks the leader's term under the server's lock, releases it, and then appends. A vote in between is decided on the old log, and the entry is
acknowledged afterwards. The old leader commits an entry that the new one lacks. With that thread delayed by 1 to 2 s, real members lost an acknowledged
command, with 3 and with 5 members.

| Option | Outcome |
|---|---|
| Check the term again before the reply, as Ratis now does | Rejected. The stale append still changes the log, so the second case below remains |
| Put votes under the monitor that appends with entries already hold | Rejected for the same reason: a heartbeat raises the term too |
| One mutex for all requests | Rejected. Heartbeats must overtake a slow append, or a slow disk ends the term |
| `TermLock`, which only requests of one leader term share | Chosen |

| During the delayed append | Without the lock | With it |
|---|---|---|
| A vote | Granted on the old log (`grantsNoVoteOnLogWithoutAcknowledgedEntry` failed) | Waits, and sees the entry |
| A heartbeat of a later leader | Commits an entry that the append is about to truncate (`commitsNoEntryThatDelayedAppendTruncates` failed) | Waits |
| An append with entries, or a snapshot, of any leader | Already excluded by the receiver's monitor | The same |
| A heartbeat of the same leader | Answered | Answered (`answersHeartbeatDuringAppendOfSameTerm`) |
| A pre-vote | Changes neither the term nor the vote | Not locked |
| The follower's own election timer | Ratis holds it back while an append is outstanding | The same |

## An election without the server's lock (RATIS-2761)

The election thread locks an adapter instead of the server. When a vote request ends a candidacy, that thread can still raise the term, write the vote file, or call
`changeToLeader`, which checks only that the member is a candidate. While the member is a follower this is harmless: nobody counts the votes of the raised term, and a
vote file that goes back is an old disk, which the [fence](rejoin-guard.md) covers. It is not harmless once the member is a candidate again: the old thread can make it
the leader of a term that it has not won. Ratis's own fix leaves that call outside the lock.

The handler that ends a candidacy waits for the election thread, so the follower's timer now starts only when `TermLock` is free.
`startsNoElectionWhileThreadOfPreviousOneRuns` saw a second candidacy before. Two leaders were derived from the source, and not provoked. The first version of the test
passed without the fix, because it waited 3 s and the timer needs two sleeps of 1 to 2 s. Pausing elections through Ratis's API was rejected: a follower that times out
during the pause becomes a candidate without an election thread.

## An ignored failure of a truncation (part of RATIS-2902)

The log worker ignores an `IOException` of any task below its last written index, which includes a truncation. Within an append, the next write fails an assertion and
stops the server. Keymine also truncates before it installs a snapshot, and there the conflicting entries stayed on disk. The member now stops
(`stopsWhenTruncationBeforeSnapshotFails` failed before).

## A shared registry of metrics

`DamagedStorageTest` once failed with a `NullPointerException`. Ratis keeps one registry for each member and group id in a JVM, and `RefCountingMap.put` increments its count outside
the map's `compute`, so it can return null beside removals of that key. Concurrent test clusters have equal ids; a coordinator process has one member. The tests of `keymine-raft` now
load a provider that shares nothing. The cause comes from the source: the race was not reproduced.

## The others

These verdicts come from the source of 3.3.1 and of Keymine, not from tests.

| Fix | Verdict |
|---|---|
| 2906: an entry completes before its flush, at index 0 or after a truncation | No effect. A follower has one append in flight, whose last write is flushed before it completes, and the reply waits for all. A leader commits by the flush index |
| 2902: installing a snapshot clears queued writes | No loss. Appends and snapshots exclude each other. A deposed leader's queued entries are of an earlier term, which commits nothing by itself, and the next write stops the server |
| 2645: the server continues after a failed write of its term and vote | No loss. The disk is then old, and the fence assumes that at every start |
| 2646: a step-down for a higher term is queued | No loss. The followers of the later term refuse the entries, and reads use Keymine's own barrier |
| 2821: the next index is read twice | Only the appender's own thread changes it |
| 2843: stale cache of followers | The cache never hits in 3.3.1, and the members never change |
| 2851: call ids of snapshot chunks | Each call has its own reply, and a snapshot is loaded only if its MD5 matches |
| 2717, 2711, 2701: sizes in the segment reader and cache | Commands stay 4,096 bytes below the entry limit. The rest is accounting |
| 2880, 2399, 2910, 2656: applied and commit indexes, life cycle | Commands are applied synchronously, and the state machine has its own transitions |
| 2719, 2731, 2721, 2733, 2745: shutdown | A close can hang. Nothing is acknowledged by then |
| 2647: asynchronous flush | Off |
| 2722, 2814, 2816: pending requests and the retry cache | No command is refused before its append, and no call id is repeated |
| 2845, 2846, 2872, 2854, 2885, 2831, 2795, 2377, 2714, 2509, 2743: leases and reads | Ratis's reads are not used |
| 2849, 2834, 2830, 2311, 2806: leadership transfer, listeners | Not used |
| 2700, 2659: Java deserialization; 2887, 2805, 2781: gRPC and Netty | Those transports are not used |
| 2853, 2679, 1654, 2778, 2737, 2735, 2736, 2724, 2726, 2705, 2695, 2685 | Refactoring, metrics and new API |
