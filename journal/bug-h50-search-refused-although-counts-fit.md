# H50 (open): a search for foreign keys is refused although its counts fit

**Found by** an independent tester of the fix for [H49](bug-h49-wide-search-exhausts-pool.md), which caused it.

**Symptom.** Searches of 1,000 columns that had taken 1.6 s failed with `limit_exceeded`: on two workers of 1 GB beside one of 96 MB, and on one of 256 MB with a second, typed table.
Eight concurrent searches of 1,900 columns on one worker took 117 and 145 s, against 75 and 76 s, and later jobs overtook earlier ones.

**Cause.** The limit was a quarter of the smallest pool, even of a worker without a part in the search. The driver also reserved the reply of a reducer on its own worker, which is the same memory as that reducer's counts.

**Failed attempt.** In commit c23aa796, the limit is the driver's pool less the sum of earlier waves. Only replies from other workers are reserved in advance, and the sum after each wave.
Counts near that limit exhaust the pool before they reach it. So after a failed reservation `MatchCounts` goes on adding their size, and ends in `limit_exceeded` if they can never fit, or else in a retry.

| Search, in single runs on a shared machine | Before H49 | That commit |
|---|---|---|
| The two of the symptom | 1.6 s | 2.1 and 2.3 s |
| The eight concurrent ones | 75 s, 8 retries | 76 s, 8 retries, in order |
| 1,988 columns, 128 MB, four threads | Retried until a timeout of 20 s | 3.2 s |
| 1,988 columns, 96 MB | The same | Refused in 1.4 s |
| 1,400 columns and 4,000 rows, 128 MB | `OutOfMemoryError` | 26 s |

**Rejected.** A limit by the reducer's own pool: a retry reaches a larger worker. Reserving the upper bound of a reply in full: it can exceed the pool although few columns match.

**Why it was reverted.** A second independent tester ran such searches concurrently, on workers of 256 MB:

- Each kept its sum of 64 MB between waves, so none had room for its next wave. Two searches stalled for 135 s or more, and four did not finish in 240 s.
- A remote reply could be as large as the pool, but only a quarter was reserved. With four or eight searches, a worker exited with an `OutOfMemoryError` in 3 of 3 runs.
- Another job's reservation halved a wave, and the second wave then ended in `limit_exceeded`.

Without that commit, they are refused at once. On 512 MB, eight concurrent searches were exact after 121 s, against 66 s before H49 (one run each).

A quick refusal is the lesser fault. Undoing H49 too would bring back its retries, and the `OutOfMemoryError` in the table above.

**Tests.** In `WideForeignKeySearchTest`, `completesIfTheCountsTakeMostOfThePool` and `completesIfTheCountsExceedThePoolOfAnotherWorker` are expected to fail. No test has concurrent wide searches.
