# A record of commits outside the coordinators

## Problem

A majority of the coordinators on old disks has the same bytes as after a power cut ([K18](bug-k18-too-many-lost-disks.md)). Release 0.4.0 then listed no snapshot that it had
acknowledged, although a worker had run a job on it throughout. Two forced rejoins were ordered by clocks ([L24](bug-l24-second-forced-rejoin.md)). Workers can
witness the later state. The code says *watermark*, because a witness is a pair of rows in this project.

## What a worker stores

| Option | Outcome |
|---|---|
| The commit index | Rejected: the rolled-back log grows past it |
| Term and index | Rejected: disks of term 1 elect term 2 again, with other entries at the same indexes |
| A hash chain over the commands | Rejected: checking an old position needs a hash for every command |
| A random id for each leadership, committed as its first command, and the command count | Chosen. The state keeps one entry for each election, 10,000 at most |

A state includes a watermark if it has that id, and the next leadership began after that count. A new leader always adds a new id, so growth cannot fill the gap.
The worker writes at most every 100 ms, on its own thread. An older watermark is always true, so no reply waits for that write, and a damaged file is replaced.

## Epochs

The epoch is the cluster id, which a restore already renewed. A forced rejoin now renews it too. Ids have no order: a worker lists the epochs that it knows to have ended, and a
leader of one of those is rolled back. A backup lists its epochs too, so the link survives the replacement of all workers. After a restore or a forced rejoin, any other foreign watermark is accepted, or one absent
worker would stop the cluster. Without either, a cluster has no reason to meet one, and refuses: that is what a missing volume looks like.

[L8](bug-l8-excluded-coordinator-returns.md) had rejected a new id, because it also refuses an excluded member that could catch up. The manual tells operators to empty that
directory anyway, and no choice of terms can order two forced rejoins that share no member.

The members change their id one by one, which needs two precautions. A first message announces the id, or a member would see a foreign majority and exit. And the id names its
predecessor, so that a repeated command completes an interrupted one. Letting an ordinary poll complete it was rejected: a copy of a participant's disk with the lost history
would join too, at equal terms. A running member that was excluded receives no entries any more, so a member without a leader now polls for a foreign majority.

## When the leader serves

| Option | Outcome |
|---|---|
| At once, and stop at the first contradicting heartbeat | Rejected: it answers from the old state meanwhile |
| After every registered worker has reported | Rejected: one dead worker stops the cluster |
| After one has, without a timeout | Rejected: no result would be readable, and no worker removable, after a restart without workers |
| After all, or 200 ms after the first; without any, 10 s after its own start | Chosen. A disk changes only at a restart, so a failover between running coordinators does not wait for absent workers |

A contradiction is committed to the log. In memory, stopping that worker and one election would have lifted the refusal. The commit also proves that the leader is not merely deposed.

## What it replaced

A leader answers a heartbeat only if it has the worker's watermark, so replies never go back. `StateVersion` and `ConfirmDrivers`, which ordered the assignments of different leaders
([X15](bug-x15-driver-of-lost-job.md)), are gone, as is the clock in a forced rejoin. `DivergenceCheck` stays, for a running minority whose majority returns on old disks.

## Faults of the first version

An independent test with processes found five. The first three came from wrong assumptions about which evidence counts.

| Fault | Cause | Fix |
|---|---|---|
| Directories from before a restore served, with a revoked token, if the workers had been replaced | Only a worker's previous watermark linked the two epochs | The backup lists its epochs |
| One `user add` on emptied coordinators hid the loss for good, and the true directories were then refused | A foreign watermark counted only in an unused cluster, so that a moved worker could not stop a used one | It counts in every cluster without a restore or a forced rejoin. A moved worker now costs a `force-rejoin`, which loses nothing; the two cases have the same evidence |
| After a start on an old copy, the current directories were refused although no client had changed anything | A replaced worker got a watermark of the old copy's new term | A watermark names the last change. Elections, registrations and repairs of uploads are none, except for the first election of an epoch that inherits a state |
| A refusing cluster served `/metrics` to a revoked token | That route reads the local replica | It is refused too |
| A follower rejected `force-rejoin` for up to 1 s after the first refusal | It had not applied the loss yet | It asks the leader |

Since a watermark can now be of an earlier term than its leader's, a deposed leader may meet one of its own term that it has not applied. So the last term includes positions only up to its last change.

Emptied coordinators also acknowledged changes until the first heartbeat. A leader without registered workers now blocks clients until one reports, for at most 1 s; workers retry every 350 ms or sooner.
Delaying the term instead was rejected, because it refuses the first heartbeat of every new cluster, which then waits for the retry.

## What remains

- **Two restores of one backup, with all workers replaced in between.** Nothing orders the two epochs, so the directories of the first are accepted by the workers of the second.
- **K18 without a running worker.** Let all nodes stop at time t, and only the coordinators start again. In a second execution the cluster runs on after t, all stop, and the coordinators start on their disks
  of time t. The running nodes have equal bytes in both. The first must serve, so the second does, until a worker returns. The same holds for a commit that no worker has heard of yet.
- **[K19](bug-k19-forced-rejoin-loses-commits.md).** The operator accepts the loss. The command now prints what may be missing, and what may be back.
- **[L1](bug-l1-disk-from-before-restore.md)** at the first start after release 0.3.0, whose workers have no watermark.

## Tests

`RollbackTest` has one test for each case above, and replaces the expected failure of K18, which ran without workers. `RejoinGuardTest.keepsCommitOfSecondForcedRejoinWithLowerTerms`
replaces that of L24.
With the comparison disabled, the seven cases of `RollbackTest` that were run failed. The history test needed no change, since it loses only a minority of the disks: it found no
violation with 278 jobs on three coordinators, nor with torn writes on one. Its mutant `old-disk-votes` is still caught, and the cluster now refuses requests after that loss.
A trial with processes showed that `cluster start` waited for a rolled-back cluster without a message; it now prints the refusal.

## Cost

The time from the election to serving, from the logs of 3 coordinators and 3 workers on 4 cores, with the builds alternating:

| | 0.4.0 | With watermarks |
|---|---|---|
| After a kill of the leader | 5, 3 and 5 ms | 55, 50 and 36 ms |
| After a restart of all nodes | 22, 6 and 6 ms | 399, 312 and 518 ms |

The election itself takes 1 to 2 s. The cost with hundreds of workers was not measured.

## Two restores of one backup

If all workers were replaced between two restores of one backup, the directories of the first restore are accepted. A cluster that was restored once, and whose new workers come from another cluster,
has the same directories, and equally hears only of an epoch that its backup does not list.
