# W114: an interrupted plan finished a pivot

**Found by** seed 110 of `EnginePropertyTest.returnsWholeLevelsAndOnlyTrueItemsWhenItStopsEarly`, which failed once in a full run: a `complete` result had five false dependencies.

**Cause.** `RegionSplit.countTasks` marked its branches as planned before it planned them. A timeout interrupted the first plan of a heavy value's region, which left the empty list.
Another slot, not yet interrupted, then saw no task, and reported the pivot as finished. The levels that followed skipped that pivot. Any other exception from the plan had the same effect.

**Wrong guess.** We first suspected the vector kernel, which those tests had just begun to use. Release 0.4.0 fails equally often.

| Build | Failures of that seed, in concurrent runs |
|---|---|
| 0.4.0 | 12 of 1,500 |
| Before the fix | 11 of 1,500 |
| With the mark set after the plan | 0 of 3,000 |

**Test.** `finishesNoPivotWhosePlanWasInterrupted` repeats the seed 600 times. One run for each seed had hidden the race, so repeat the seeds of other timing-dependent tests too.
