# K31: some small tables time out

**Found by** the benchmark of shapes; see [maximal-witnesses.md](maximal-witnesses.md).

Single runs of `keymine profile` with seed 1, two processors and a heap of 3 GB, at a load average of 55 to 80:

| Shape | Outcome |
|---|---|
| `versions`, 200,000 x 40 | Complete in 1.2 s. It no longer repeats |
| `flags_with_near_keys`, 50,000 x 84 | Complete in 53 s, of which 52 s list its 71,149,939 dependencies. With `--timeout 30s` it has levels 0-6 |
| `events`, 100,000 x 82 | With `--timeout 30s`, `partial` after 30.1 s with levels 0-6 |

**Cause.** The time follows the result, not the rows. `events` has over 5 trillion dependencies, so it cannot complete. Its fault is that of [K29](bug-k29-oversized-searches.md): without a timeout, nothing ends it early.

**Test.** `OversizedSearchTest.endsWithoutATimeoutOnTheEventsShape`. With [the estimate of the result](time-left.md#a-result-that-fits-no-disk), the job ends by itself.
