# L14: one user's requests filled every coordinator's disk with the Raft log

**Found by** an independent tester of the fixes to coordinators and uploads.

**Symptom.** A user submitted and deleted a job with a contract of 2.9 MB, 146 times, within every quota. Three coordinators with disks of 300 MiB exited. After a restart, jobs failed with `disk_full`,
and `prune` had nothing to free.

**Cause.** Ratis takes a snapshot, and purges the log, after 2,048 entries of any size. An entry may have 16 MiB, so the log had no useful bound. The quota of L4 counts only live records.

**Fix.** `RatisStateMachine` adds up the entries that it has applied since its latest snapshot, and requests one at 32 MiB. Every member does so for itself, also while it replays a log of an earlier release.
The request runs on its own thread: it takes the server's lock, which Ratis holds when it calls the state machine, and it waits for the thread that applies entries.

**Rejected.** A threshold that grows with the snapshot would write less for a large state, but would let the log outgrow the 128 MiB that result files leave free.

**Tests.** `LogSizeTest` failed before: three members keep under 64 MiB after 96 MiB of commands, and have every command after a restart.

**Cost.** The whole state is written once more for each 32 MiB of log. Entries under 16 KiB on average reach the count first, as before. The snapshots themselves, two and one being written, are bounded by the quota
of the state and not by the reserve.
