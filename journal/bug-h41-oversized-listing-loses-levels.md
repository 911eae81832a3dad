# H41: a finished search whose result did not fit kept only level 1

**Found by** the run of [K23](bug-h17-thousand-workers-held.md)'s table on 1,000 workers. It repeats on four workers with pools of 13 MiB.

**Symptom.** All 33 pivots were finished. The job then ended `partial` with `out_of_memory` and levels 0-1, although it knew every level.

**Cause.** The low levels are listed beside the listing of all levels, after a delay of 3 s. Each listing reserves the cover in the driver's pool. This cover fitted only once, so the second listing retried until the first had failed.
The same follows from a failure within the delay, and from a cover that is too large for the second listing to start.

**Wrong guess.** The log has only the second listing's retries, so it first seemed that those had ended the job.

**Fix.** When the listing of all levels fails for memory or disk space, the driver lists the low levels before it ends the job.

**Test.** `OversizedSearchTest.listsTheLowLevelsAfterTheListingOfAllLevelsHasFailed` had level 1 without the fix, and has level 6.

**Cost.** Such a job ends later, by up to five small listings.

**The timeout.** A job that reached its timeout during the listing of such a cover kept only the levels that it had before. A listing now [gives way to single levels](time-left.md#timeouts) if it is estimated to be too slow.
The expected failure let its clock jump from the start to the timeout, which leaves no time for any level. `OversizedSearchTest.listsSingleLevelsOfAPackedCoverUntilItsTimeout` replaces it, with a clock that stops halfway.
