# H50: a search for foreign keys was refused although its counts fit

**Found by** an independent tester of the fix for [H49](bug-h49-wide-search-exhausts-pool.md), which caused it.

**Symptom.** Searches of 1,000 columns that had taken 1.6 s failed with `limit_exceeded`: on two workers of 1 GB beside one of 96 MB, and on one of 256 MB with a second, typed table.
Eight concurrent searches of 1,900 columns on one worker took 117 and 145 s, against 75 and 76 s, and later jobs overtook earlier ones.

**Cause.** The limit was a quarter of the smallest pool, even of a worker without a part in the search. The driver also reserved the reply of a reducer on its own worker, which is the same memory as that reducer's counts.

**Fix.** The limit is the driver's pool less the sum of earlier waves. Only replies from other workers are reserved in advance, and the sum after each wave.
Counts near that limit exhaust the pool before they reach it. So after a failed reservation `MatchCounts` goes on adding their size, and ends in `limit_exceeded` if they can never fit, or else in a retry.

| Search, in single runs on a shared machine | Before H49 | Now |
|---|---|---|
| The two of the symptom | 1.6 s | 2.1 and 2.3 s |
| The eight concurrent ones | 75 s, 8 retries | 76 s, 8 retries, in order |
| 1,988 columns, 128 MB, four threads | Retried until a timeout of 20 s | 3.2 s |
| 1,988 columns, 96 MB | The same | Refused in 1.4 s |
| 1,400 columns and 4,000 rows, 128 MB | `OutOfMemoryError` | 26 s |

**Rejected.** A limit by the reducer's own pool: a retry reaches a larger worker. Reserving the upper bound of a reply in full: it can exceed the pool although few columns match.

**Tests.** In `WideForeignKeySearchTest`, `completesIfTheCountsTakeMostOfThePool` and `completesIfTheCountsExceedThePoolOfAnotherWorker` failed before the fix.
`refusesCountsThatDoNotFitBesideTheSumOfEarlierWaves` covers the limit of several waves. No test has concurrent wide searches.

**Cost and limits.** The first three follow from the code.

- A remote reply is reserved up to a quarter of the limit until it has arrived. The sum is reserved up to three quarters of the pool, so that the scans of composite keys fit beside it.
- Counts just below the limit leave no memory for a wave's records, and are retried for two minutes.
- Counts above the driver's pool are refused even if its heap could hold them, as with a small `--memory`.
- A worker that is too small is still chosen as a reducer. 1,988 columns on workers of 1 GB and 96 MB took 64 s and 72 retries; before H49, they were unfinished after 90 s.
