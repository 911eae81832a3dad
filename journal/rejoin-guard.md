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
with one dead machine, the other four wait for an operator. Counting every member tolerates only one lost disk.

The first release used the strict rule for 5 s, and then also counted rejoining members whose directory had caught up before. (An
earlier version let a member with an empty disk count them too, and Spin showed one empty and one old disk losing an entry.) Two
old disks with a third member unreachable stayed unsafe, and the model listed that as an expected violation. Calling it unlikely was
the wrong guess: restoring two virtual machines during an outage of a third lost a `complete` job on real processes, with no
message. A timeout cannot tell that case from a power cut, and an operator can. So the rule is now always strict, the wait names
the missing members, and `cluster force-rejoin` ends it.

The excluded member may hold entries of a term that nobody else remembers. A new leader could reuse that term, and equal terms and
indexes would then hide different entries. A forced rejoin therefore skips a million terms. A member that had applied such entries
would keep their effects after Ratis replaced them, so it exits when a leader contradicts one of its commits.

The fence's log position can come from an uncommitted entry that later exists nowhere. Polling therefore continues until the
member has caught up, and may lower the position.

## Model sizes

| Configuration of `models/check.sh` | Outcome | States |
|---|---|---|
| 3 members, no guard | violation | 694 |
| 3 members: a power cut and a restart; two restarts; three terms | safe | 1.4 M; 1.1 M; 0.2 M |
| 3 members, one damaged log; two | safe; violation | 1.0 M; 0.1 M |
| 3 members, forced: intact disks; one lost disk | safe; violation | 0.5 M; 2,100 |
| 5 members, fence only, one lost disk | violation | 0.2 M |
| 5 members, one lost disk | safe | 2.9 M |
| 5 members, two old disks; two damaged logs | safe | 21.6 M; 19.2 M |
| 5 members, two old disks, forced | violation | 1.2 M |
| The former 5 s rule: two lost disks of which at most one is old; two old disks | safe; violation | 11.4 M; 15.9 M |

Three restarts with a power cut on three members passed 35 million states without finishing, and two unrestricted restarts on
five passed 7 million. Hence the fixed roles in the last three rows. One reported violation was the model's own: it counted an
entry as committed in the term that created it, although a later term had committed it.

## Damaged logs

Ratis 3.3.1 checks for gaps between segments, but not between the snapshot and the first segment. It deletes a segment whose first
entry is corrupt, and one malformed `.md5` hides every snapshot from it. Such a member reported the full log, applied nothing, won a
later election and never became a ready leader.

| Option | Outcome |
|---|---|
| Refuse to start | Kept for a single member. With peers it needs an operator for what the leader can repair |
| Erase the directory at any damage | Rejected: damage to a file that the snapshot covers would cost a whole disk, and the same damage on every member would erase the cluster |
| Keep the intact prefix, and treat it as an old disk | Chosen. Unlike an old disk, damage is known, so a damaged majority waits for an operator |

A corrupt open segment does not count as known damage. A power cut can tear it on every member at once, and that must need no operator.

Refusing votes to every member that has not caught up would deadlock a restart of all. The rule is narrower: a member asks for
votes only when it has applied all that it knows to be committed.

## Files

A member can acknowledge a file, be wiped, and rejoin before the file's command commits. Copying only referenced files would
leave it ready without that copy. Deleting unreferenced files after a grace period would trust a clock. One rule solves both:
the leader pins a file until its command is applied or the term ends, the command is valid in that term only, and members copy
and keep exactly what a confirmed leader reports as pinned or referenced.
