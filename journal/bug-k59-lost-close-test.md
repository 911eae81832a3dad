# K59: the test of lost close requests waits for three open waves

**Found by** a review of checks that were changed after they failed (207dc98e). Judged, from its code, by a developer who did not write the change.

**Verdict: sound; kept.** `releasesAWaveWhoseCloseRequestWasLostWhenTheNextOneOpens` had failed in its precondition, that three lanes overlap, which no promise demands of a loaded machine.
The wait makes that overlap certain, and so tests the harder case every time. It delays only validation requests, and cannot close a wave. A leaked wave still fails the test, as do
fewer lanes, by the wait's timeout, and more than three.
