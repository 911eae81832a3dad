# H46: on many rare flags, even `--max-lhs 0` timed out

**Found by** an independent tester of the core.

**Symptom.** On 60,000 rows of 800 flags, each set on 3 rows, `--max-lhs 0` had no level after 120 s. No answer was wrong.

**Cause.** The seed's pairs miss the rare values, so the check of the constants fails. `WitnessCollector` then searched the conflicting rows for violations of every extension, whatever the job's level.

**Fix.** `SearchState.getExtensionLimit` limits that search to the job's level. `deriveColumns` applies a decided item only to a candidate within the same limit. A baseline's signature includes `maxLhs`, so no deeper job inherits a limited cover.

**Failed attempt.** A first version also limited the checks of level 0 to level 1 in every job. The tester's table then took 2.9 s at level 0, and 7.5 s for all levels (one run each, two threads).
But `deliversWholeLevelsIfTheCoverIsTooLargeForTheDriver` failed, with only level 0 in one case, so that part was removed. A job without `--max-lhs` therefore searches as before, and can still be slow on such a table.

**Rejected.** Subtracting the item's LHS size from the limit: a candidate may determine that LHS without containing it.

**Test.** `TableShapesTest.searchesTheWitnessesOfRareFlagsOnlyUpToMaxLhs` allows 10,000 units of work at level 0, which took 162,848 before the fix. A first version, with 500 flags of one row each, passed without the fix. `EnginePropertyTest.matchesReferenceOnRareValuesAtEachMaxLhs` compares jobs of growing depth on one snapshot with the reference.

**Cost.** None known.
