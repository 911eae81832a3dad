# K29: a search whose result fits no disk does not end by itself (fixed for a finished cover)

**Found by** the runs in [engine-limits.md](engine-limits.md), two of which were stopped by hand after 20 minutes.

**Symptom.** It repeats on 61 rows. The table has 30 triples of columns, and a minimal key takes any two columns of each triple, so there are 3^30 keys. With `--timeout 10s` and two threads,
the job ended `partial` after 10.03 s with levels 0-6. It had 547 agree sets, and so was nowhere near the memory limit that ends a search.

**Cause.** Only full memory or a full disk gives `result_too_large`. The work of the search and the size of the result are exponential in the columns even where the agree sets are few.

**Why it stayed.** A default timeout would cut off valid jobs that take hours. An early end needs a lower bound on the result's size, such as from sampling the branches of the cover. That is a new
algorithm, and a wrong estimate would make a feasible job partial. It was not attempted.

**Test.** `OversizedSearchTest.endsWithTheLowLevelsIfNoDiskHoldsTheResult`, which has no timeout.
`findsThreeKeysForEachTriple` checks the count on five triples.

**Fix.** [time-left](time-left.md#a-result-that-fits-no-disk) has the estimate, and what it leaves open.
