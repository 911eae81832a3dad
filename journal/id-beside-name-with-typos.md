# What an id determines was accidental beside a name with typos

**Symptom.** In a table of 201,000 order lines, `product_name` had 1,364 values and `product_id` 1,360. The contract had `product_name -> subcategory`, but not the exact `product_id -> subcategory`.

**Cause.** `ChanceModel` counts one trial for each entity, which is the coarsest other column that determines both sides. That was the name, so the id had the evidence of four repeated values.

**Fix.** An id or code has at least the evidence of that entity, if it has a better role and 90% of its distinct values. The statistics alone cannot decide this: a name that four ids share has the same counts
with the roles exchanged, and what it determines is accidental. The threshold was not tuned.

**Effect.** On six generated tables of 50,000 rows (one run each), the true dependencies that the contract implies went from 104 to 109 of 214. The false ones stayed at 13.

**Test.** `AdviceTest.enforcesWhatAnIdDeterminesBesideANameWithTypos` failed before the fix.
