# H44: a next-night job with distinct NULLs looped for ever

**Found by** an independent tester of the core, once in 3,726 random jobs. Release 0.3.0 has it too.

**Symptom.** Without any fault, on amounts that are 30% zero and 2% NULL, one compute thread after another never returned. Neither a cancel nor a timeout freed them, so other jobs then hung too.

**Cause.** `NewRowSplitter` leaves a distinct NULL out of its index of new rows, but still looks it up. If a hashed code had the same slot, it searched that slot's chain for the NULL's row, and did not stop at the end.
The property tests have too few values in a column for such a collision to be likely.

**Fix.** The search stops at the end of the chain, and the row has no pair.

**Test.** `RegionRoundTest.finishesIfANewValueSharesTheSlotOfANewDistinctNull` timed out before the fix. Its first version passed without it: the NULL was in row 0, which equals the unused entry at the end of every chain.
The tester's script completes its 16 nights.

**Cost.** One comparison in each step of that loop; not timed.
