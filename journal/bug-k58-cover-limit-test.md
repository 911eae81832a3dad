# K58: the limit of the test of a large cover went from 500 to 485 sets

**Found by** a review of checks that were changed after they failed (baca941f). Judged, from its code, by a developer who did not write the change.

**Verdict: sound; kept.** `deliversWholeLevelsIfTheCoverIsTooLargeForTheDriver` runs two jobs, and requires that the second cannot finish the level that the first could not. The size of a cover
depends on the order of the pairs, and nothing promises that two jobs agree at the margin. With a limit inside that margin, the test demanded more than the manual.

The new limit is tighter for the product, and the assertions are the same: the reason, whole levels equal to the reference, and more than level 1. A first job that gave up a level too early
would still fail, because the second would finish that level. The range of 500 to 520 sets was not measured again.
