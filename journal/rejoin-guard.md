# Rejoining with an empty or old disk

## Problem

Raft assumes that disks remember. If A and B commit an entry and B returns without it, B and C elect a leader that lacks it.
`RejoinGuardTest.losesEntryWithoutFence` shows this on real Ratis members, for an empty and for an old disk.

## Options

| Option | Outcome |
|---|---|
| Remove and re-add a member that has no marker file | Rejected: an old disk has the marker, and a first start needs a manual step |
| Catch up from a leader before voting | Rejected: when all members restart there is no leader |
| Poll a majority of the others, then vote only above their terms and for their best log (the fence) | The starting design. **Unsafe with five members**: Spin finds a violation with one wiped disk |
| The fence, and a leader that steps down on hearing of a restart | Not built: every restart of a follower would cost an election |
| The fence, and withdrawal of the restarted member's replies | Chosen |

The fence alone fails because a quorum is collected over time. B acknowledges an entry to leader A, is wiped, and polls C, D and
E, who do not have it yet. A then reaches C and commits on A, B and C, with two real copies. B, D and E can elect a leader
without it. Votes have the same flaw. So each process has a random incarnation token, polls announce it, and replies pass it on:
C's acknowledgement tells A that B has restarted. The tokens form a set and not a counter, because a counter would have to be on
the disk. Each peer is sent only the tokens that it has not seen.

## Whose reply counts

Counting only members that have caught up (or else hearing from all) tolerates two lost disks of five. But after a power cut
with one dead machine, the other four would wait for an operator. Counting every member tolerates only one lost disk. The
choice is the strict rule for 5 s, and then also rejoining members whose directory has caught up before.

The first version let a member with an empty disk count such members too. Spin showed one empty and one old disk losing an
entry, so an empty member now keeps to the strict rule. Two old disks with a third member unreachable remain unsafe; the model
has that case as an expected violation.

The fence's log position can come from an uncommitted entry that later exists nowhere. Polling therefore continues until the
member has caught up, and may lower the position.

## Model sizes

| Configuration of `models/check.sh` | Outcome | States |
|---|---|---|
| 3 members, no guard | violation | 694 |
| 3 members: a power cut and a restart; two restarts; three terms | safe | 1.3 M; 1.1 M; 0.2 M |
| 5 members, fence only, one lost disk | violation | 0.2 M |
| 5 members, one lost disk | safe | 2.9 M |
| 5 members, two old disks, strict rule | safe | 21.6 M |
| 5 members, two lost disks of which at most one is old, after the timeout | safe | 11.4 M |
| 5 members, two old disks, after the timeout | violation | 15.9 M |

Three restarts with a power cut on three members passed 35 million states without finishing, and two unrestricted restarts on
five passed 7 million. Hence the fixed roles in the last three rows. One reported violation was the model's own: it counted an
entry as committed in the term that created it, although a later term had committed it.

## Files

A member can acknowledge a file, be wiped, and rejoin before the file's command commits. Copying only referenced files would
leave it ready without that copy. Deleting unreferenced files after a grace period would trust a clock. One rule solves both:
the leader pins a file until its command is applied or the term ends, the command is valid in that term only, and members copy
and keep exactly what a confirmed leader reports as pinned or referenced.
