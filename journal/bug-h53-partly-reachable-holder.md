# H53: a worker that some others could not reach stalled a job

**Found by** a review of the engine, and by independent testers on 26 and 48 processes and on 32 machines, where the main job made no progress for the 200 s of a cut although all rows had three copies.

**Cause.** A read that fails names its peer, but two policies charged the failure to the reducer alone, and forgot it after a time.

| Shuffle | Policy | Failure |
|---|---|---|
| Wide | The reducer backs off for up to 30 s | From 24 workers on, the driver's worker is no reducer, even if only it reaches the holder. With fewer cuts, the cut reducers had received the fewest bytes, so they were preferred as soon as they were eligible |
| Narrow | A failed wave excludes one reducer for 30 s | A failure takes 5 s, so at most six were ever excluded |

Neither ever moved the holder's rows, since it still answered the driver.

**Fix.** One table of cut links for the whole job, described in [the architecture](../docs/architecture.md#cut-links). The narrow shuffle's exclusion is deleted. The backoff of a wide reducer stays, for failures that are no cut.

| Question | Chosen | Rejected |
|---|---|---|
| How are the cuts learned? | After one failed read, every worker probes that holder | From failed reads alone: a wave ends at its first failure, so 32 cuts would take 32 timeouts |
| When is a cut forgotten? | When a probe passes | After a time, which is the old fault. It remains only for a link that passes probes and fails reads, with a growing time |
| How do the rows leave the holder? | It counts as draining. That already copies rows, also in a short job, and keeps using those without a copy | Counting it as lost: a job without copies would be held although the driver's worker can read everything. Relaying through a third worker: all of that holder's slices would pass through the few that reach it, for the rest of the job |
| Whose fault is a cut? | Of the end with more cuts | Always the holder's: two workers that cannot open connections would isolate every holder in turn |
| Which holders restrict a task? | Those of its stage's outputs | The job's present senders: after the rows have moved, an open stage would fail once more |

A holder is first pinged, so a crash, the usual cause of a failed read, causes no probes.

**Tests.** `CutLinkTest` has 26 workers. Six of its seven cases failed before: four had not finished after 15 s, and now take 1 to 6 s, and two retried once for each cut link. `LinkTableTest` has the rules.
`WorkerRegistryTest` tests that an isolated worker stops reducing and returns, in place of the deleted exclusion.

**Cost.** None without a failed read. After one, the retry waits for the probes, which is one timeout of about 5 s if a link drops packets, and each worker opens a connection to that holder.

**What remains.** Without copies or replicas, as in a listing or a join, the few workers that reach the holder do all tasks. The cuts of further holders are [found together](random-cuts-on-48-workers.md).
The job's `message` now names those holders, and a check, listing or join [moves to replicas](bug-h61-slow-disk.md#the-rest-one-policy-and-the-only-task).
