# W55: real and accidental items depended on the driver's memory

**Found by** an independent tester, whose script is lost.

**Symptom.** On one snapshot of 100,000 rows, the contract of a large driver enforced two keys. That of a small driver enforced one, and said that chance explains the other. The items were equal.

**Cause.** The ranking used the search's sample, which was limited to one row for each 128 bytes of the driver's memory and column. With 60 columns, the full 65,536 rows need a driver of 480 MB. Fewer rows miss frequent values, and
their counts get a larger deduction. The same sample ordered the columns, and that order decides ties between items.

**Fix.** The column order and all statistics come from the *full* sample, whose rows depend on the snapshot alone. A driver that cannot hold it fetches it in batches of columns, and keeps it in an unlinked scratch file. Its search
still plans on the smaller sample. `ClassMeasurer` now compares the pairs of all classes with one column at a time, so that it does not read each column once for each class. No formula or threshold has changed.

**Rejected.**

| Option | Why not |
|---|---|
| One small sample for all drivers | It would change the judgment on large drivers, on which the heuristic was measured |
| Fetching the columns when the ranking needs them | An interim or timed-out result is ranked without the workers, and retained rows have another order |
| Falling back to the small sample if the disk is full | That is the same fault under a rarer condition |

**Test.** `RankingMemoryTest` runs one snapshot on four sizes of driver, and compares the contract, the summary, and the statistics of the interim and the complete result. Before the fix, the contracts differed.

With worker processes, `profile --workers 2 --max-lhs 3` on 400,000 rows of `dense` gave different summaries and result files for heaps of 250 MB and 3 GB. Both now give the bytes that 3 GB gave before, in 9.4 and 9.1 s (single runs).

**Cost.** None for a driver that holds the full sample. A smaller one sends a further request to each worker for each batch, and writes about 0.65 MB for each column at most. If its disk cannot take that, the job ends with `disk_full`.
The counter `spilled_sample_columns` shows this path.

**Left.** A job that stops early has no exact distinct counts, so it can judge otherwise than a complete one. The judgment remains statistical ([K15](bug-k15-misjudged-items.md)).
