# H26: the conflicting keys of single checks overflowed the driver's heap

**Found by** an independent tester of the core. On 99,594 rows and 15 columns, four workers with heaps of 64 MB logged `OutOfMemoryError`, and the job ended `partial` after 250 s. With one more column, so did heaps of 128 MB.

**Cause.** A check kept up to 16,384 conflicting keys in a `TreeSet<Long>`, 1.3 MB in all. All checks of a batch stayed on the heap until the last had run, and nothing limited a batch by memory.

**Fix.** The keys are a sorted array, a tenth of the size. `FingerprintShuffler.getMaxBatchSize` bounds a batch by the worst case of its keys, including the copies in the workers' replies. `FingerprintValidator` still plans
all checks on one state of the cover, and then runs, follows up and drops one batch at a time. `RuleCounter` had the same mistake, and uses the same bound.

**Test.** `ConflictingKeysHeapTest` compares the result of four such worker processes with that of one large heap. Without the fix, its driver logs `OutOfMemoryError` and the job does not end.
The tester's script passes with 64 MB (18 s) and with 128 MB and two more columns (17 s), in single runs on a loaded machine.

**Cost.** A batch has one check for each 9 MiB of the pool, or more on tables below 74,000 rows, so fewer checks share a wave on small workers. That was not timed.

**Checked.** With a batch size of 2, 100 new seeds from 92000 of `EnginePropertyTest` and `RulePropertyTest` equal the reference, as do the default seeds of `NextNightPropertyTest`.
