# X71: two jobs overran their timeouts while a deposed leader's disk hung (open)

**Found by** an independent tester of the cluster, once in a recorded history of 2,543 jobs and 48 faults.

**Symptom.** The leader's disk froze, and a new leader served within 2 s. Two jobs ended 18 and 22 s after their timeouts, when the old leader's monitor reported the hang. No answer was wrong.

**Probable cause.** Their drivers kept waiting for the old leader to store their results. That is not confirmed.

**State.** It was not repeated, no fix was tried, and there is no test.
