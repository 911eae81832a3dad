# H49: a search for foreign keys in nearly 2,000 columns exhausted the memory pool

**Found by** a lead from an earlier correction of joins, and reproduced with separate processes.

**Symptom.** On a worker of 128 MB, `foreign-keys` over 1,988 integer columns filled the pool and retried. In the test, such a job fails only after two minutes.

**Cause.** The counts of all pairs of those columns take 63 MB. Each thread of a reducer had its own, and counts that could never fit were retried like a passing shortage.
By the code, the driver also held the replies of all reducers and a new copy for each merge, outside the pool.

**Fix.** The counts may take a quarter of the smallest pool; beyond that the job fails at once with `limit_exceeded`. Threads share `MatchCounts` unless each can have its own.
`OverlapCollector` reserves the sum and the replies of a wave, and uses only as many reducers as fit. That search is refused in 2.3 s, and completes on three workers of 448 MB.
Beside one of 1,040 columns on two workers of 128 MB, six small jobs completed, the slowest in 1.2 s.

**Rejected.** Refusing by the number of columns: columns without a common value need no counts. Counting a range of columns in each pass would group the values many times, and the driver would still need the sum.

**Tests.** In `WideForeignKeySearchTest`, `refusesCountsThatDoNotFit` and `completesWithoutRetriesIfTheCountsFitOnceButNotForEachThread` failed before the fix. No test has many reducers with large counts.

**Cost.**

- With fewer than four threads or with very few values, counts of over a quarter of the pool could fit before. They are now refused.
- A wide search on a large table has fewer reducers: about 10 for 2,000 columns and heaps of 4 GB. That was not timed.
- A search of 18 columns and 2,500,000 rows took 4.1 s (3.2-4.1) in one process, against 4.3 s (4.0-4.7) before. These are medians of three alternating runs on a shared machine.
