# W47: false items after an `OutOfMemoryError` on the driver

**Found by** an independent tester of the search, who suspected it from the code. An injected error then confirmed it.

**Symptom.** With `--max-lhs 3`, a job ended with all its levels and with dozens of false dependencies, after one computation on the driver had failed for lack of heap.

**Cause.** A band collects agree sets in `AgreeSetBuffer`, which took them from its queue before the cover had them. An error on the compute pool becomes
`MEMORY_EXHAUSTED`, and the wave is retried. The sets were gone, and their candidates already counted as decided.

**Fix.** A failed flush puts its sets back. Reading the other changes of the cover and of the decided items gave three more corrections:

| Code | Fault | Correction |
|---|---|---|
| `SetList.resize`, `SetBuffer.reserveSets` | An error between two words left arrays of unequal length, and the next addition threw `ArrayIndexOutOfBoundsException` | Word 0, which gives the capacity, grows last |
| `NegativeCover.moveListToRuns` | The list was emptied before its runs were published. An error in between lost the sets at the next addition | The runs are published first |
| `Checkpoint.capture` | It read the cover before the decided items, so a concurrent check could be saved without its sets | It reads the cover last |

The last two were found by reading only. `NegativeCoverHeapTest` and `ProgressLogTest` now show them; the second order is in `ProgressLog.saveIfDue`.

**Tests.** `DriverHeapFaultTest` fails one of the driver's computations, chosen by its caller and at random, and requires exactly the reference's items up to the checked level. It failed
for 5 of 40 seeds aimed at the buffer, and for 1 of 40 aimed at the whole search. `SetListTest` exhausts a real heap.

**Failed attempts.** The first versions of the test passed on the faulty code. Without `--max-lhs`, the pass over all levels finds the lost sets again. With under 1,024 rows, the retry
repeats the very round that lost them.

**Cost.** None; the flush copies its sets once instead of twice.
