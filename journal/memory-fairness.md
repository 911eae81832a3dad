# Sharing a worker's memory between users

## Problem

The pool served requests in their order of arrival, and a refused job retried. One user's shuffles could hold all of it, or take back
each released byte before another user's retry.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Drawback |
|---|---|
| A fixed quota for each user | A job sizes its waves and dictionaries by the whole pool, so it would fail on an idle cluster |
| Requests that wait in a fair queue | Compute tasks reserve memory, and must not block |
| Claims on released memory alone | A wave stays resident for as long as its search runs |
| Claims, and preemption after 2 s | The preempted job repeats its current wave |

Preemption releases a job's state as the end of its lease does, so it needs no new recovery path. The preempted user must hold twice
as much for their weight; otherwise two growing jobs could preempt each other in turn.

`MemoryFairnessTest` completes a job on a worker whose pool another user's shuffles have filled. Throughput under contention for
memory has not been measured.
