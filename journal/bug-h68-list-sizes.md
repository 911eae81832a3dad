# H68: the sizes of item blocks and set lists were not checked

**Found by** an independent tester, who read the source. No job was seen to reach these sizes, which need a heap of over 20 GB.

**Cause.** `ItemBlock.mergeEqualLhs` computed a negative table length from 2^29 - 1 items on. That was exactly the limit of a region on one worker, whose first region may have twice as many.
`SetList.concatenate` and `addAll` added sizes in an `int`, and a list above 1.4 billion sets grew by one set at a time.

**Fix.** Sizes are added as `long`, and one that no array can have fails as `MEMORY_EXHAUSTED`, which the search handles like any lack of memory. The table has at most 2^30 slots, and a region at most 2^28 items.

**Test.** `SetListTest.refusesMoreSetsThanAnArrayHolds` concatenates 65,537 references to one list, and `hasAFreeHashSlotForEveryMergedBlock` checks the table length. No test merges a block of that size.

**Cost.** A single worker with a pool above 43 GB divides a result of over 500 million left-hand sides into more regions. This was not measured.

## Chunks and dictionary partitions

A dictionary partition grew by half, which overflowed an `int` from about 1.4 GB on and failed the job as `internal`. It now grows up to the largest array, and beyond that fails as `MEMORY_EXHAUSTED` with advice
(`DictionaryTableTest`). No test fills a partition of that size.

`RoundLimits` refuses a chunk of 32,768 rows or more (`LargeGroupTest.refusesAChunkThatOverflowsItsPositions`), and `RowSelection` checks that a row's index fits the 16 bits of a reference. No input reaches either limit, and the second check has no test.
