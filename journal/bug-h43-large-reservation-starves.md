# H43: a large column reservation starved behind smaller ones

**Found by** reading the code of [H32](bug-h32-column-limit-fills-heap.md)'s fix, and confirmed by a test in one process. It was not tried on separate processes. No release has it.

**Symptom.** Runs of half a worker's column limit overlap, so that one always has a reservation. A run of the whole limit was still waiting after 60 s, and has no timeout of its own.

**Cause.** A waiting run holds nothing, so that it blocks no run that fits. Nothing gave it precedence either.

**Fix.** After 10 s, a run leaves a claim on each worker that refuses it (`ColumnClaims`). Later reservations there must together fit beside the claim.
Claims are ordered by the start of the wait and then by the run id, on all workers alike, so no two runs wait for each other.

**Tests.** `ColumnReservationTest.completesALargeRunBesideOverlappingSmallOnes` fails without the fix. `ColumnClaimsTest` covers the runs that still pass a claim, and equal times.

**Cost.** A run that would fit now, but not beside a claim, waits for the claiming run, regardless of priority. Runs of at most 1/16 of the limit reserve nothing, and never wait for a claim.
`ReserveColumns` has a new component.
