# K18: too many lost disks rolled the cluster back

A documented limit, listed in a review of the promises. Fixed wherever a coordinator has evidence; no fix is possible for the rest.

## How it showed

With two of three disks empty or old, the cluster continued from the newest log that was left, without a message.

## What is fixed

| Evidence | Before | Now |
|---|---|---|
| A majority is damaged or empty, and one is damaged | Waited | Waits |
| A majority is empty, and a disk belongs to the cluster | Continued | Waits |
| A coordinator recorded a commit that no log has | Continued | Waits, and names the index |

Empty disks had been exempt because they also are a first start, in which one member may have caught up before a power cut. The [cluster's identity](bug-l1-disk-from-before-restore.md) lists the
directories that it started on, which tells a first start from a replacement. The commit position is that of [L3](bug-l3-torn-append.md).

## Why the rest has no fix

Take two executions with A, B and C, where C is down from time t. In the first, A and B stop at t too. In the second, they commit x, stop, and get their disks of time t back. All three then start
with the same bytes in both executions, so they act alike. They must continue in the first, because a power cut of all nodes may need no operator. So they continue in the second, without x.
The same holds for one old and one empty disk, which looks like one replaced disk, and for a single coordinator with an old or empty disk.

Only a record outside those disks could help. Workers and clients keep none, and neither is sure to be running at the restart. Five coordinators tolerate two such disks.

## Tests

`ClusterIdentityTest.waitsForOperatorWhenMajorityWasReplaced` and `LogEndTest.waitsForOperatorIfNoLogHasACommittedEntry` failed before. `ToleranceLimitTest.keepsCommitWhenBothOfItsDisksAreOld` is the
second execution, and is expected to fail.

## Cost

Replacing a majority of the coordinators at once now needs `force-rejoin --accept-data-loss`, even if the remaining disk is current.

**Since 0.5.0.** Workers now keep such a record: see [watermark](watermark.md), which replaces the expected failure.
