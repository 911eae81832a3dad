# X11: a damaged `member` file stopped a coordinator, and a damaged open segment was not named

Found by independent testers of the operator's tools and of the cluster under faults.

## How it showed

With an empty `member` file or a flipped bit in it, a coordinator exited with "holds the state of [...]" at every start. With a changed byte in its open segment, a
single coordinator exited with a stack trace that named neither the file nor an index.

## Cause

The file had no checksum, so damage looked like the directory of another member. The open segment was left to Ratis.

## Fix

`member` ends with a CRC-32C. A valid file of another member is refused, and any other is rebuilt. It now also holds the [cluster's id](bug-l1-disk-from-before-restore.md),
which no peer can vouch for, so `raft/member` is a second copy. Rebuilding must not hide a wrong `--coordinators`: a directory that has another Raft group is refused. Before, that
case with a missing file ended in an illegal state transition of Ratis.

The recovery compares the open segment with the [commit position](bug-l3-torn-append.md), and names it with the first missing index.

## Tests

`ClusterIdentityTest.rebuildsDamagedFile` and `refusesOtherMemberListWithoutMemberFiles`, and the cases `FLIP_BIT` of `LogEndTest`, failed before. The three scripts passed three times.

## Cost

A coordinator that loses both copies counts as one of another cluster, and must be replaced. A single one gets a new id.
`ClusterIdentityTest.rejoinsAfterBothMemberFilesAreDamaged` is an expected failure.
