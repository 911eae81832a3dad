# X53: the loss of one worker failed a replicated job with `limit_exceeded`

**Found by** an independent tester of the core; a consequence of the fix of H19.

**Symptom.** Two workers of 256 MB have the same 1,150 files of 60 columns. With one of them paused, the job fails with `limit_exceeded`. Without the pause it finishes. Shared files behave alike.

**Cause.** The other worker takes over all shards, exceeds its column limit, and reports a final error for an assignment that is temporary.

**Fix.** Each worker reports its limit when a run opens. If the plan exceeds one while any copy is unavailable, the run names those shards as unreachable, so the job is held. It does so before it stages anything,
so the attempts of a held job take no part of the limit from other jobs. A shared file keeps its absent scanner as an unavailable copy, and so follows the same rule.

**Test.** `TakeoverLimitTest` kills and restarts a worker process, with replicas and with a shared data root. Both cases failed before the fix.

**Cost.** The limit of an absent worker is unknown. A job that is too large for all workers together is therefore held while a copy is unavailable, and fails only when that returns.
The status of the held job names the absent worker, and not the limit. The reply that opens a run has one more field.
