# K57: the history checker accepted nearly any omitted worker

**Found by** a review of checks that were changed after they failed (43e576cf). Judged by a developer who did not write the change.

**Verdict: the exemption is promised, but was too wide.** With `expect_shards`, a snapshot may omit a worker that does not answer. The checker accepted that after a cut or pause of any
coordinator, even a follower; for 20 s, which span several rounds of faults; and always in a history without fault records.

**Fix.** `WorkerReachability` demands a fault between that worker and a coordinator that may have executed the request. The fault stops counting as soon as another snapshot shows
that the worker has answered that coordinator again. A history without faults gets no exemption, so `run-clients` takes `--faults`.

**Rejected.** A shorter margin: a restart takes as long as the machine's load makes it.

**Tests.** In `HistoryCheckerTest`: `findsAnOmittedWorkerWithoutAnyFault`, `acceptsAnOmittedWorkerOnlyIfTheCreatorLostIt` and `findsAnOmittedWorkerThatHasAnsweredSinceItsFault`.
Their five doctored histories passed before.

**Limits.** Real omissions are rare: none of 135 replicated snapshots in two runs had one, so those runs did not exercise the rule.
