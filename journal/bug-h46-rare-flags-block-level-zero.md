# H46: on many rare flags, even `--max-lhs 0` timed out

**Found by** an independent tester of the core.

**Symptom.** On 60,000 rows of 800 flags, each set on 3 rows, `--max-lhs 0` had no level after 120 s. No answer was wrong.

**Cause.** The seed's pairs miss the rare values, so the check of the constants fails. `WitnessCollector` then searched the conflicting rows for violations of every extension, whatever the job's level.

**Fix.** `SearchState.getExtensionLimit` limits that search to the job's level. `deriveColumns` applies a decided item only to a candidate within the same limit. A baseline's signature includes `maxLhs`, so no deeper job inherits a limited cover.

**Failed attempt.** A first version also limited the checks of level 0 to level 1 in every job. The tester's table then took 2.9 s at level 0, and 7.5 s for all levels (one run each, two threads).
But `deliversWholeLevelsIfTheCoverIsTooLargeForTheDriver` failed, with only level 0 in one case, so that part was removed.

**Rejected.** Subtracting the item's LHS size from the limit: a candidate may determine that LHS without containing it.

**Test.** `TableShapesTest.searchesTheWitnessesOfRareFlagsOnlyUpToMaxLhs` allows 10,000 units of work at level 0, which took 162,848 before the fix. A first version, with 500 flags of one row each, passed without the fix. `EnginePropertyTest.matchesReferenceOnRareValuesAtEachMaxLhs` compares jobs of growing depth on one snapshot with the reference.

**Cost.** None known.

## Without `--max-lhs`

**Symptom.** Such a job still had no level at its timeout. On four threads, 400 flags were enough.

**Cause.** A reducer first compares each row with the first of its group. If that row has no flag, this gives nearly all maximal agree sets. Otherwise it can search a tree that is as deep as there are flags, and
nearly all its time goes to plans, which `search_work` does not count. The order of the rows depends on the threads, so a table of 100 flags took 580 units of work in one run and 929,956 in another.

**Fix.** A task has a `planningWorkLimit`. A reducer that exceeds it discards the round, searches the region's path alone, and finishes no partition. The driver sets the limit, 2^30 words of agree sets, only
for checks of levels 0 and 1 whose conflicts have overflowed or whose rows are truncated.

**Why no item is lost.** Such a check was never recorded as decided, so nothing relied on the violations of its extensions. What stays unrefuted is checked again. The second round refutes all that the rows violate of the item
itself, so the checks progress as before. A round that stays within the limit is unchanged.

**Wrong guess.** The first regression test had the flags on random rows. With the one thread of its worker, it passed without the fix, even on 800 columns.

**Rejected.** A limit on all witness searches. With a large cover, the first plan of a heavy value's check could exceed it, and an ordinary rule would no longer be decided.

**Measured** on 60,000 rows and four shared cores. The times are of single runs, and where both builds finished, their results are equal.

| Table | Before | After |
|---|---|---|
| An id and 800 flags, on 3 rows each | No level at 20 s | 6 s and 13 s, in two runs |
| An id and 400 flags, on 3 rows each | No level at 20 s | 5 s |
| An id and 400 flags, on 20 rows each | No level at 20 s | 3 s and 5 s |
| 400 flags, on 3 rows each | 20 s | 5 s |
| 400 flags that follow a column of two values, except on 3 rows each | 21 s | 13 s |

Of six public tables with `--max-lhs 3`, none had a round that counted over 2,280 words towards the limit.

**Tests.** `TableShapesTest.boundsTheWitnessSearchOfRareFlagsWithoutMaxLhs` reached its timeout of 120 s without the fix, and takes about 1.1 million units of work.
`EnginePropertyTest.matchesReferenceIfWitnessSearchesExceedTheirPlanningWorkLimit` compares jobs with limits of 0 to 256 with the reference. With the default limit set to 8, the 200 seeds from 140000 also passed
in `NextNightPropertyTest`, `FaultPropertyTest` and four methods of `EnginePropertyTest`.

**Cost.** A round that exceeds the limit loses its work, a few seconds of one thread, and leaves more checks to level 1. `ValidateRows.Task` has a new component; no stored format changes.

**What remains.** An independent tester found no wrong item in 195 jobs on 130 to 600 flags. Of 11 jobs with a timeout of 40 s, one timed out, against six before. On saturated cores and under faults, some jobs on 400 to 600 flags still had at most level 0 after 25 s. Checks after level 1 have no such limit.
