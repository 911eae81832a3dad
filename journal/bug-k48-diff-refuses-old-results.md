# K48: `diff` refuses large results of earlier releases

**Found by** the review of the documents, which stated the refusal.

**Symptom.** If a result exceeds half of the heap, `diff` compares its lowest levels. A result of release 0.1.0 or 0.2.0 was refused instead.

**Cause.** The level was chosen from the blocks' headers. A block of a version 1 file mixes levels, so its header claims level 0, and every item was counted there.

**Fix.** `ResultReader.findLevelWithin` reads such a block and counts its items by level.

**Test.** `ResultDiffTest.comparesTheLowLevelsOfAVersion1FileThatExceedsTheBudget`, on the stored version 1 file. With `-Xmx32m`, release 0.3.0 refused to compare
its result of `dense` at 200,000 rows with that of 0.2.0. The fixed build compares 6,881,871 of their 11,210,343 items, up to level 7.

**Cost.** One more pass over such a file, a block at a time.
