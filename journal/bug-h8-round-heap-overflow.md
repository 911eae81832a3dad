# H8: a small table overflowed a worker's heap

**Found by** an independent tester of the search. 4,000 rows of 200 random flags gave `OutOfMemoryError` on workers of 128 MB with 8 threads, at every retry. Once a worker exited, and once the job failed as `internal`.

**Cause.** A round checked its budgets only between steps, and one step can have four million pairs, nearly each of which is a new witness on such a table. The witness budget also ignored that each thread copies the witnesses into its own
selections and plans. The `internal` failure was a [half-grown list](bug-w47-lost-agree-sets.md).

**Fix.**

- A round ends within a step at twice its witness budget. It reports its witnesses and finishes no partition, since it drops pairs that were waiting.
- Waiting pairs are checked, and no more plans are kept, at twice their budgets.
- The witness budget is at most what an eighth of the pool holds with the threads' copies. With only the first two changes, one of two runs in a heap of 128 MB still overflowed.

Two runs of the tester's cluster then had no error and no exit in 150 s, beside small jobs.

**Test.** `RegionRoundTest.stopsWithinAStepAtTwiceItsWitnessBudget` got 117,377 sets for a budget of 1,000 before the fix.

**Cost.** A round with very many witnesses is repeated sooner on a worker with many threads and little memory.

**Left.** The job itself still needs a `--timeout` or `--max-lhs`. Its result is too large for any machine, and without them it was still searching after 1,000 s.
