# X71: workers waited for a deposed leader whose disk hung

**Found by** an independent tester of the cluster, once in a recorded history of 2,543 jobs and 48 faults.

**Symptom.** The leader's disk froze, and a new leader served within 2 s. Two jobs ended 18 and 22 s after their timeouts, when the old leader's monitor reported the hang. No answer was wrong.
A freeze just before 12 jobs deliver their results repeats it.

**Cause.** The old leader's handlers were blocked, but its connections stayed alive, and `LeaderClient` waits as long as they do. That held not only the results but also the heartbeats
of all five workers, so the new leader had no worker.

**Fix.** While a request is unanswered, `LeaderClient` asks the other coordinators every 3 s. If one leads a later term, it cancels the request, which its caller repeats as after a lost connection.
Every request of a worker to a coordinator passes through that class: heartbeats, specifications, membership, results, failures, and the checks of drivers and of the cache.

**Rejected.** A timeout would repeat the delivery of a large result for ever. Without the comparison of terms, a deposed coordinator that still claims to lead would cancel requests to its successor.

**Test.** `LeaderClientTest`. With separate processes and three freezes each, the jobs ended 27.6 to 28.7 s after the election before the fix, and 0.6 to 2.0 s after it with the fix.

**Cost.** A virtual thread for each request, and a message to each other coordinator for every 3 s that it lasts. The reply to `ConfirmLeader` has the term.
