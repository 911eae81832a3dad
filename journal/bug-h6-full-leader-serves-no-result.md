# H6: a leader with a nearly full disk served no new result and no backup

Found by independent testers of the cluster under faults and of the operator's tools.

## How it showed

A follower with under 128 MiB free stored no copy of a result, and was then elected. `job result` and `backup create` failed with `disk_full`, although two coordinators had the file.

## Cause

Every reader took a local path, so a read first had to store a copy.

## Options

| Option | Outcome |
|---|---|
| Use the reserve of the log | Rejected: it helps up to 128 MiB, and then the log cannot be written |
| Such a member resigns, and does not stand for election | Rejected: equal disks fill together, and then each member may lack another file |
| Read the copy of a peer | Chosen |

## Fix

Readers take a `FileContent`, which opens a channel. If the local disk cannot store a copy, for lack of space or any other failure, a peer verifies the checksum of its own, and the
channel reads that in chunks of 1 MiB. If that peer fails, the next one verifies its copy and continues. Results, reports, listings, backups and the reuse of results all read this way.

A new result still fails with `disk_full` on such a leader, as documented.

## Tests

`ReplicatedFilesTest.readsFileFromPeersOnMemberWithFullDisk` and `CoordinatorDiskTest.servesResultAndBackupThatTheLeaderCannotStore` failed before. Both scripts, which use a small tmpfs, passed three times.

## Cost

Such a read takes one round trip for each chunk. The blocks of one open result file are now read from its channel one at a time; they are still decoded in parallel. Neither was timed.
