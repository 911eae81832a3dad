# L36: the order of jobs rested on the leader's clock

**Found by** an independent tester of the fix for L31.

**Symptoms.** After one job under a clock that was an hour behind, `prune --keep-last 1` deleted the newest result and kept an older one. After one check under a clock that was 8 days ahead, `keymine_rule_passed` stayed 1 while later checks failed.

**Cause.** Lists were sorted by `submitted_at`, and the latest check and profile were chosen by `finished_at`. While only two clocks answer, those are the leader's own time.

**Fix.** All three use the order of `JobTable`, which is that of the commits, also in snapshots and backups. A page token has a position that rises in that order, and equals the submit time if the clocks were right.
`keymine_last_success_timestamp_seconds` keeps the finish time as its order, since a long job may end after a later one, but passes over a job whose times contradict the commits or are in the future.

**Rejected.** Raising `submitted_at`, as `created_at` of snapshots is: timeouts count from it. A stored sequence number: it changes the format, and does not order the jobs that earlier releases have stored.

**Tests.** `JobOrderTest`, which failed before.

**Cost.** One more map entry for each job. Of two checks that overlap, the metrics now show the one that was submitted later, and not the one that finished later.
