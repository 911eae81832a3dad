# K61: no test reached the later blocks of a group's pairs

**Found by** mutating `GroupSearch`: dropping a screen's second block failed no test, and no test reached the second block of `listAllPairs`.

**Cause.** Both need one group of over 1,024 rows or passing pairs. The code was right.

**Fix.** `LargeGroupTest` compares such groups with all their pairs. Four mutants were compiled, and each fails it: only the first block of `listAllPairs`, only the first block of a screen's step, a step without its second block, and only a screen's first step.

**Failed attempts.** Ten random and skewed tables killed only the first mutant. A screen is chosen only where few pairs pass, so a step never had 1,024 of them. The test therefore adds a cluster of equal rows, whose pairs pass the screen and are dropped
later for an excluded column, and plants single witnesses among them. It is sensitive to the size of the group: three of six sizes that were tried killed the mutants of the blocks.
