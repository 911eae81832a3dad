# X20: a coordinator could not restore its own backup with the same heap

**Found by** an independent tester of the operator's tools.

**Symptom.** A coordinator with 256 MB held, reloaded and backed up 25 snapshots of 10,000 files. The restore ended with `OutOfMemoryError`.

**Cause.** The restore kept the whole decoded backup while the state machine decoded its own copy of each record, so it needed twice the state.

**A wrong guess.** The fix of L4 seemed to have removed this: its quota refuses the seventh of those snapshots, so the tester's script cannot finish its setup, and a backup of six is restored. But a cluster that was upgraded
may be above the quota. With the state and the backup made by release 0.3.0, the restore still failed in three attempts of three.

**Fix.** The restore releases each snapshot and job when it submits it.

**Tests.** `RestoreHeapTest` restores 144 MB in a process with 256 MB, and failed before.

**Cost.** None. A restore that is repeated after an interruption decodes the backup beside the part that is already restored. If that does not fit, empty the coordinators and restore again.
