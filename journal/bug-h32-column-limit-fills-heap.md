# H32: jobs a little below the column limit end a worker (open)

**Found by** an independent tester of the core; the fix of H19 is incomplete. Release 0.3.0 loses the worker sooner.

**Symptom.** Four workers of 256 MB each have four tables of 800 files of 60 columns, where the limit is about 1,060. The first job finishes. The second ends its driver's worker with an `OutOfMemoryError`,
whether the jobs run in turn or at once (5 of 5 runs). The same rows in 80 files pass. No answer is wrong.

**Cause, from class histograms.** `ColumnBudget` allows the whole heap, at 4 KiB for each column, and does not count one run's encoded columns. A worker that only encodes had 202 MB live. The driver's worker had 239 MB,
since it also has thread stacks and the plans of the dictionaries. `ManySmallFilesTest` has one worker, and so misses it.

**What a fix needs.** None was tried. The budget must count the plans and the earlier columns, or the limit must be lower on a cluster. A lower limit for all would refuse tables that one worker completes today.

**Way around it.** Fewer and larger files, more workers, or a larger heap.

**Test.** `ConcurrentSmallFilesTest` is an expected failure.
