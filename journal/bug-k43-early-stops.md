# K43: early stops yield fewer levels (partly fixed)

**Found by** reviews of the search, which named three cases. Each gives fewer levels or costs time; none gives a wrong item.

| Case | State |
|---|---|
| A resumed job whose agree sets outgrow the driver | Repeats, in two forms; see below |
| A timeout interrupts the final enumeration, which restarts | By reading, no longer: `runWithinTimeout` enumerates outside the interruptible share. At the job's own timeout, `InterimEnumeration` keeps low levels |
| A new driver repeats the low-level band | Not run. A checkpoint has finished levels and pivots, and no position inside a band, so an unfinished band starts again |

**Symptom.** On 40 rows of 21 columns, with a driver that holds 485 sets, a job ends `result_too_large` with levels 0-3. We resumed from each distinct checkpoint of three such jobs. Five of those
checkpoints had 486 to 534 sets, and gave level -1: no item at all.

**Fixed: a checkpoint above the limit.** A checkpoint can be captured with sets that exceed the memory, and a new driver can have less memory. Restoring it threw `ResultTooLargeException` before
the search had any level, and outside the fallback to single levels. The driver now ignores such a checkpoint and starts again, as it does after a damaged one. That costs the repeated search.
`OversizedSearchTest.startsAgainIfTheCheckpointExceedsTheDriversMemory` had level -1 before, and has level 3 now.

**Open: a checkpoint just below the limit.** The fallback returns to the state after level 1, to free the memory of the main pass. A resumed driver takes its checkpoint for that state, so it frees
nothing. With exactly 485 sets the job ends with level 1 instead of 3. A fix must derive the state of level 1 again, and keep the deeper levels that the checkpoint had finished; it was not attempted.
`reachesTheSameLevelFromACheckpointThatFillsTheDriversMemory` is an expected failure.
