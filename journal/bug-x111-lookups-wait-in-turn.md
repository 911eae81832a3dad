# X111: small encodings wait for seconds beside the main job

**Found by** the run at [full size](time-at-full-size.md): each analyst's encoding took 5 to 8 s, even for 50,000 rows.

**The first guess was the admission of memory,** which was new in that build. The traces of all 200 workers refute it. Scans took milliseconds. For four seconds, up to 620 `AddValues` requests
were open on single dictionary owners, whose cores were busy with the main job, while every worker's `EncodeColumns` waited for them.

**Cause.** Every shard sends a request to each partition of a dictionary, and a partition takes one at a time. Each then submitted its own compute task, of a few microseconds. Between two of them the thread went back to the main job,
so 200 shards waited 200 times for the end of another job's task. Release 0.5.0 has the same queue; why its analysts were faster is not known.

**Fix.** `SerialTaskQueue` runs all waiting requests of a partition in one compute task, for up to 10 ms. A request now takes its buffer lease before it queues, since it no longer runs in its own turn.

| Measured on a loaded machine | Before | After |
|---|---|---|
| 200 empty tasks for one partition, in a pool of 2 threads beside tasks of 10 to 30 ms; three times alternately | 0.36 to 0.77 s | 0.02 to 0.04 s |
| The encoding of 200 shards with one text column, on 2 workers beside a search; four jobs of each build | 1.8 to 2.7 s | 0.7 to 1.9 s |

**Not measured:** the analysts' p95 on 200 machines. The waits above are shorter than the 5 s seen there, so a further cause is possible.

**Rejected.** Running small lookups on the request's thread: the first lookup of a partition may load a saved one, whatever its own size.

**Test.** `DictionaryPartitionsTest.waitingLookupsShareComputeTasks`.
