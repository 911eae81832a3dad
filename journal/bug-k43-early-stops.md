# K43: early stops yield fewer levels

**Found by** reviews of the search, which named three cases. Each gives fewer levels or costs time; none gives a wrong item.

| Case | State |
|---|---|
| A resumed job whose agree sets outgrow the driver | Fixed, in two forms; see below |
| A timeout interrupts the final enumeration, which restarts | By reading, no longer: `runWithinTimeout` enumerates outside the interruptible share. At the job's own timeout, `InterimEnumeration` keeps low levels |
| A new driver repeats the low-level band | Not run. A checkpoint has finished levels and pivots, and no position inside a band, so an unfinished band starts again |

**Symptom.** On 40 rows of 21 columns, with a driver that holds 485 sets, a job ends `result_too_large` with levels 0-3. We resumed from each distinct checkpoint of three such jobs. Five of those
checkpoints had 486 to 534 sets, and gave level -1: no item at all.

**Fixed: a checkpoint above the limit.** A checkpoint can be captured with sets that exceed the memory, and a new driver can have less memory. Restoring it threw `ResultTooLargeException` before
the search had any level, and outside the fallback to single levels. The driver now ignores such a checkpoint and starts again, as it does after a damaged one. That costs the repeated search.
`OversizedSearchTest.startsAgainIfTheCheckpointExceedsTheDriversMemory` had level -1 before, and has level 3 now.

**Fixed: a checkpoint just below the limit.** The fallback returns to the state after level 1, to free the memory of the main pass. A resumed driver took its checkpoint for that state, so it freed
nothing. With exactly 485 sets the job ended with level 1 instead of 3. The fallback of every job now keeps only the sets that levels 0 and 1 need. The items of the levels that the checkpoint had finished
are listed before, and stay. A resumed job also falls back if its own first pass was a single level, since the sets may be those of an earlier main pass.

`reachesTheSameLevelFromACheckpointThatFillsTheDriversMemory` and `dropsTheSetsOfTheCheckpointIfItsFirstPassIsASingleLevel` fail without the fix.

**Checked.** `OversizedResumptionPropertyTest` resumes from real checkpoints. 150 new seeds from 432000 equal the reference, with default and with small thresholds, and so do 600 from 433000 of
`EnginePropertyTest.returnsWholeLevelsAndOnlyTrueItemsWhenItStopsEarly`. The last level that fits varies between runs even without a fault:

| Against a job without a fault | Fewer levels | Equal | More |
|---|---|---|---|
| The same job again | 5 | 283 | 12 |
| A resumed job that ends `result_too_large` | 8 | 351 | 22 |
| The same in a first attempt, in which only resumed jobs dropped sets | 15 | 292 | 63 |

**Cost.** The fallback also drops the sets of the sample, and finds those that it needs again. That can move the last level of a job without a fault in either direction.
