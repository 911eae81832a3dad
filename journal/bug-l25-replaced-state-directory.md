# L25: a coordinator deleted the results of the next cluster in its directory

**Found by** a trial of the release archive. Its script ended before `cluster stop`, deleted the cluster's directory, and started a new cluster at the same path.
Both jobs of the new cluster were `complete`, and `job result` said that the file was missing on every coordinator. Our first guess, that day's change to the syncs of result files, was wrong.

**Cause.** The lock of a state directory is a file in it, so the new coordinators could start. The old ones kept their open logs and their leader, and deleted by path each result file that their state did not list.

**Fix.** `DirectoryGuard` ends a coordinator within 0.25 s once its path names no directory, or another inode. Workers have no guard: one that a failed disk has cut off must wait for that disk.
Access through the directory's descriptor would leave no window, but Ratis opens its files by path.

**Test.** `ReplacedDirectoryTest`, which times out without the guard.

**What remains.** A directory that is emptied, but not replaced, under a running coordinator goes unnoticed, as does the time in which the process is paused.

**Cost.** One descriptor, and four `stat` calls a second.
