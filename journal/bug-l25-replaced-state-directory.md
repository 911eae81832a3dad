# L25: a coordinator deleted the results of the next cluster in its directory

**Found by** a trial of the release archive. Its script ended before `cluster stop`, deleted the cluster's directory, and started a new cluster at the same path.
Both jobs of the new cluster were `complete`, and `job result` said that the file was missing on every coordinator. Our first guess, that day's change to the syncs of result files, was wrong.

**Cause.** The lock of a state directory is a file in it, so the new coordinators could start. The old ones kept their open logs and their leader, and deleted by path each result file that their state did not list.

**Fix.** `DirectoryGuard` ends a coordinator within 0.25 s once its path names no directory, or another inode. Workers have no guard: one that a failed disk has cut off must wait for that disk.
Access through the directory's descriptor would leave no window, but Ratis opens its files by path.

**Test.** `ReplacedDirectoryTest`, which times out without the guard.

**Cost.** One descriptor, and four `stat` calls a second.

## An emptied directory, and a paused process

**Found by** an independent tester of histories. The guard compared the directory's inode, which `rm -r DIRECTORY/*` keeps. It was also only a timer, so a process that resumed from a pause deleted files before the guard had run.

**Fix.** What excludes a second process is a lock, so ownership is now that the path `lock` still names the locked file (`DirectoryLock`, which replaces `DirectoryGuard`). The synchronizer checks it after it has listed the files and before it deletes any of them.
File names are random, so no pause can make it delete one of a later owner. The commit position, the member files and state snapshots are written only after the same check, and a failed check ends the process.
A worker checks its `cache.lock` when it lists, writes or deletes uploads, and exits if the path names another file. A missing one does not end it, since its disk may return.

**The same mistake.** With `files` on a volume of its own, a coordinator that started on a missing or old log deleted the results that this log lacked, a second before the workers' watermarks refused it. Putting the current log back, as the
manual advises, then gave `state_lost`. A file from before the start that the process has never seen referenced now stays until the leader's state is [confirmed](bug-l27-spools-deleted-before-restore.md).

**Rejected.** Watching Ratis's `in_use.lock`: the former owner deletes that path when it exits, which would end the new one. `flock` on the directory: it needs native calls, and does not cover a replaced directory.
A cluster id in `files`: an old copy has the same id.

**Tests.** `ReplacedDirectoryTest.endsACoordinatorWhoseStateDirectoryIsEmptied` and `endsAWorkerWhoseDirectoryAnotherOneHasLocked`; `ReplicatedFilesTest.changesNoFileOfTheNextOwnerOfItsDirectory`; `FileRetentionTest.keepsResultFilesBesideALogThatLacksThem`.

**What remained,** until the last section. Ratis writes its term and renames its log segments by path. A coordinator that was paused while another one took its directory could do so in the 0.25 s after it resumes. Two trials, with one coordinator and with three, did not show it: the process exited, and the new owner served its result after a restart.

**Cost.** One `stat` for each batch of commits. Without any worker, the result of a job that was deleted while a coordinator was down stays on its disk.

## A new worker confirmed an empty log

**Found by** an independent tester of the fix. The coordinator started with its `files` and no log. A worker with an empty directory registered, one user was added, and all results were deleted before the old worker revealed the loss.

**Cause.** Any watermark confirmed the state, also one that this leader had just issued. More generally, the deletion still rested on absence from a state, and no watermark says anything about files that another log wrote.

**Fix.** A coordinator creates an empty marker in `owned-files`, beside its log, for each file that it writes or finds referenced. A file from before the start is deleted only if it has one, and the state is confirmed. A missing log has no markers, and an old copy none of later files.

**Rejected.** Counting only watermarks from before the process: one more restart makes the new worker's such a one. Waiting for all workers of the files' state: an empty log does not know them.

**Test.** `FileRetentionTest.keepsResultFilesBesideAnEmptyLogThatANewWorkerConfirms`, which includes that restart.

**Cost.** An empty file for each result, without a sync. Files of a log that was given up stay until an operator removes them, as do those whose marker a power cut has lost, and those of jobs that were deleted while a coordinator was down for its upgrade from 0.5.0.

## Ratis renamed the next owner's log segment

**Found by** reading Ratis. A test then showed it by construction: fill a segment, put a copy of the directory in its place, and submit one more command. The former owner closed the copy's open segment,
and on its exit deleted the copy's `in_use.lock`.

**Cause.** Ratis renames and deletes by path. No check of the ownership helps, since the pause can come between the check and the call.

**Fix.** Ratis gets its storage directory as `raft-owner-UUID`, a symbolic link to `raft` that only this process knows. Emptying or replacing the directory removes the link, and whoever acquires the lock deletes all such links
before it reads the log. The kernel resolves the path within the call, so no window is left.

**Rejected.** A path below `/proc/self/fd`: Java does not reveal the descriptor's number, and a late thread could use it after it was closed and reused.

**Test.** `DirectoryTakeoverTest`, which failed before.

**Cost.** The state directory needs a file system with symbolic links, and Ratis's own messages show that path.
