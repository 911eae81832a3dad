# K56: the history checker accepted `driver_lost` unconditionally

**Found by** a review of the checker's exemptions. Judged by a developer who did not write it.

**Verdict: too lenient.** A build that gave up on every job at its first fault would have passed.

**Fix.** The checker demands 20 faults that stopped or cut off a worker during the job, since each costs at most one driver.

**Rejected.** Accepting five faults, for the five failures of drivers that the manual also names. Almost any long job meets five faults, and a driver retries what they cause:
unavailable workers without limit, and lost state for two minutes. So the checker is stricter than the manual here, and such a failure deserves a look.

**Test.** `HistoryCheckerTest.acceptsLostDriversOnlyAfterTwentyFaultsOfWorkers`, whose four doctored histories passed before. No job of two runs, with 837 jobs and 137 faults, ended so.
