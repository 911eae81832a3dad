# L1: one disk from before a restore overwrote the cluster

Found by an independent tester of the operator's tools.

## How it showed

After a restore, one coordinator of three started on a copy of its state directory from before the restore. If all three restarted, that disk had the
highest term and was elected. Everything since the restore was gone, and all three deleted the result files. If only that one restarted, it kept its
own entries, because both logs had entries of term 1, and reported ready.

## Cause

Raft relies on equal terms and indexes meaning equal entries. A restore starts again at term 1 and index 0, and the Raft group id was a hash of the
member ids alone.

## Options

| Option | Outcome |
|---|---|
| Start a new cluster at a term taken from the clock | Rejected: it trusts a clock, and the old disk's snapshot would still count as committed |
| Commit an id as the first log entry | Rejected: a member must know the id before it votes, and the entry is purged |
| Put the id into Ratis's group id | Rejected: an empty member needs the group id before Ratis starts, which is before it can ask anyone |
| Give every directory of 0.3.0 one constant id | Rejected: a disk from before a restore under 0.3.0 would be accepted forever |
| Erase a foreign directory automatically | Rejected: with two old disks of three, it would erase the only current one |
| Agree on a random id during the rejoin poll | Chosen |

## Fix

Each directory gets a random id before it answers a poll. If no member has a cluster id and the poll is complete, the member with the lowest id creates
one, and lists in it the directories that it saw. A single creator needs no consensus. The others take the id from its status.

A directory may join a cluster if it has no log, or if it is in that list. The list makes the migration safe to interrupt: a directory of 0.3.0 that was
present at the upgrade joins whenever it returns, and one that was not is refused. `ClusterPoll` leaves the statuses of other clusters out of the fence, so they
count as no answer. Raft calls, the list of live files and requests to copy a file carry the id, and the read barrier checks it, because a member
that was paused during a restore never polls again. A member exits only when a majority of one other cluster answers, and changes no log or result file.

The id is stored only when the member gets its fence. Storing it earlier would let two empty directories inherit the id of a third that the operator forgot to empty.

## What remains

At the first start after the upgrade no directory has an id, and nothing in a log of 0.3.0 names its cluster. A disk from before a restore that is mounted at
exactly that start is not recognized.

## Tests

`ClusterIdentityTest`: seven cases with a disk of an earlier cluster joined before the fix, and a running member of one confirmed a read barrier.
`ReplicatedFormatTest` upgrades directories of three and five coordinators that 0.3.0 wrote, also with an empty replacement among them. The tests of the earlier
formats cover a single coordinator. Both of the tester's scripts passed three times.

## Cost

The directory has format version 2, which 0.3.0 refuses. After the upgrade, a copy from before it no longer works as an old disk of one coordinator: that
coordinator exits, and must start empty. If the others restart meanwhile, they wait for it as for one that is down.

**Test of the remainder.** `ClusterIdentityTest.refusesDiskOfEarlierClusterAtTheFirstStartAfterTheUpgrade` is expected to fail.
