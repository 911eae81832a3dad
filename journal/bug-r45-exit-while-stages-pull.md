# R45: a leaving worker exited while open stages still pulled from it

**Found by** the developers, in the runs of [machines that come and go](machines-come-and-go.md).

**How it showed.** Most departures caused a retry: the copies served only later stages, so the reads of the open ones failed when the worker exited.

**Fix.** A draining holder is [avoided](../docs/architecture.md#avoided-holders) like a slow or an isolated one. Once its rows have moved, which precedes its release, open stages are packed again, and the tasks that still read from it start again.
A check, listing or join moves to replicas likewise.

**Rejected.** To wait for the open stages, which can outlast the grace period. To release a worker from a check, listing or join because its files have replicas: nothing has confirmed that those are unchanged, and staying costs only time.

**Test.** `AvoidedWorkerTest.endsTheReadsOfOpenStagesFromALeavingHolderWithoutARetry`.

**Cost.** The tasks that were loading are repeated, also after `cluster drain-worker`. A wave of a narrow shuffle that outlasts the release still fails, and is retried.
