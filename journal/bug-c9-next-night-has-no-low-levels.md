# C9: a long next-night job had no interim result above level 1

**Found by** a review of release 0.3.0. `cli.md` promises that a job with a very large result finishes its low levels first.

**Cause.** `SearchPlanner` planned no band if the job kept most sets of a baseline, however long its main pass took. A band shuffles the old rows too, so it can cost more than that pass.

**Fix.** Such a job gets the bands of a cold one, with two differences.

- A large table's band waits until the main pass has done the work of a short job, and that of one shuffle for every four columns. A night with less work runs as before. The band omits the pivots that the main pass has finished.
- A cover that the driver cannot unpack starts with the band. Its enumeration is not counted as work, and `InterimEnumeration` stores nothing beside it.

Level 1 is published as before, so [W28](bug-w28-items-above-checked-level.md) is not affected.

**Rejected.** Changing only the pages weakened the promise. Starting every large table with its band would slow short nights: on 60,000 `natural` rows, the cold band counted 1,758 units a row, and the whole next night 917.

**Cost.** `natural` seed 7103, 200,000 rows, and night 10 from the baseline of night 0. Eight workers of two threads ran in one process on an idle 32-core AMD EPYC VM. Seconds over three alternating runs.
A hundredth of the default `shortJobWorkPerThread` makes that table large.

| Threshold | Figure | Before | After |
|---|---|---|---|
| Default: one pass in both builds | Complete | 8.3 (7.3-8.5) | 7.4 (7.3-7.7) |
| A hundredth | First interim result above level 1 | Level 2 at 5.6 (5.4-5.7), after the search | Level 4 at 4.6 (4.5-4.9) |
| | Complete | 7.0 (6.6-7.3) | 9.7 (9.5-10.0) |
| | CPU time | 80 (78-82) | 83 (81-85) |

A long night thus took 39% longer. No cluster was measured, and no cover that the driver cannot unpack.

**Tests.** Four of the six cases of `NextNightBandTest` fail without the fix; the other two require that a short night has no band. It compares every interim and final result with the reference.
New seeds from 90000 passed: 300 of its property, and 300 without and 100 with faults of `NextNightPropertyTest`. Both draw default and small thresholds.
