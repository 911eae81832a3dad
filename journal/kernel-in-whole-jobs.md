# The CPU time of whole jobs

## Problem

Replays of the kernel were 1.9 times as fast as release 0.4.0, but a search on 32 machines used only 1.4 times less CPU time. So we profiled whole jobs of build 72a864fa.

| Share of the samples | 9101, 4 million rows, 4 worker processes | 9104, 16 million rows, one process | 73025, 1 million rows, up to the enumeration | One of 200 workers, 4 billion rows, up to the ninth pivot |
|---|---|---|---|---|
| CPU seconds | 601 | 1,690, with a scalar replay | 420 | |
| Compilers and interpreter | 20% | 3% | 5% | Not sampled |
| Scoring, and listing its masks | 5% | 14% | 7% | 17% |
| Filling and clearing planes, finding slots | 4% | 5% | 3% | 9% |
| Copying groups | 2% | 2% | 1% | 14%; 17% later |
| Handing pairs to their nodes | 2% | 2% | 14% | 4% |
| Selecting sets, plans, lookups | 7% | 10% | 26% | 23% |
| Removing redundant sets | 2% | 5% | 12% | Under 1% |
| Bounded pass | 11% | 16% | None | 9% |

The first three columns add up the methods of flat profiles by `perf`. In the first, one worker's symbols were missing, so its shares are scaled. The last is from JDK Flight Recorder.
Each size has its own bottleneck, and **no replay showed two of the three largest costs at full size**: repeated copies and the selections at the end of a round.
On few rows a worker, compiling costs over 25 CPU seconds in each process, whatever the kernel does.

## What was kept

Replays are of seed 9104 with 16 million rows, a sixteenth of each pivot, on one thread of a loaded Xeon with AVX-512. Samples are of `perf`, in runs side by side. All figures are of single runs.

| Change | Why it was slow | Its own gain |
|---|---|---|
| `StoppedPairs` hands a node its pairs together | Each pair followed a dozen references and took a lock: 350 ns | 1,830 to 1,250 samples in a job of 9104, at 18 pairs a hand-over |
| One addition takes nine planes, and most columns are one input | Weights of whole bits took 32 to 44 inputs for 20 columns, four to a step | With the next two, scoring and listing fell from 3,140 to 1,830 samples, with 15% more tiles |
| The scoring loops have no constant stride, and a plane's name is its offset | C2 put 20 to 50 instructions of range checks before each loop of a few steps | Not timed alone. A step has 58 instructions for nine planes, and had 44 for four |
| Scoring marks its nonzero words | Listing read all eight words of each row | 800 to 360 samples |
| An input costs 0.1 pairs in the choice of a method, not 0.05 | It has half as many inputs | 7% on seven pivots, nearly all of it on two |
| A group that exceeds a thread's copy is copied once, in memory that the lists of rows leave unused | Each branch copied all its rows again | 530 to 240 samples of copying with a pool of 2 GB, but only 4% in all, since the scan now takes the cache misses. Not measured at full size |
| A copy first reads each cache line of 64 records | Few misses overlapped | 185 to 135 ns a row from memory; nothing from the third-level cache |
| `NodeSets` selects the sets of neighboring nodes from their parent's | 99.7% of the checks are at the end of a round, for 60 pairs and 6,500 sets each | A quarter as many sets from the index; selections fell from 1,960 to 1,300 samples |
| A loop of its own selects sets of one word | The general loop had 55 instructions, half of them spills | About 1,100 to 700 samples |
| A plan is kept from an eighth of a full list, not a 32nd | Each kept node is checked by itself | 147 to 140 CPU seconds on 250,000 rows of 73025, at a divisor of 6; within the noise on 9104 |

**Coarse weights cost little.** We had expected powers of two to let three times as many pairs pass. They let 0.8 to 2 times as many pass, since the threshold is derived from the table for whichever weights are chosen.

## What did not help

| Option | Result |
|---|---|
| One loop for all digits of the weights, with a counter that drops its lowest bit after each | A third fewer inputs, but 20% slower: three loops a row, each with its range checks |
| A helper method for a plane's offset | C2 did not inline it in the loop over rules, which then spilled every vector |
| Planes on cache-line boundaries | 8% of the scoring |
| Hashing long codes to 7 bits | 15 to 25% more passing pairs on two of five pivots, and no faster clearing |
| Looking a node's few pairs up in the index, without a selection | 4.4 µs a lookup, since each step misses the cache; 3% at best |
| Guessing the start of a tail from a sample, and filtering for it in one pass | The guess held for 74% of the sets, and saved 1.5% |
| Planning a screen again although its table is full | Within the noise |
| Costs of the methods as measured: 0.15 an input, 0.3 a source, 0.9 a split, 1.3 and 12 a pass | As fast as the old ones |
| Replanning a tree four times sooner or later | Within 2% |
| Copying record by record, not word by word | Equal |

## The enumeration

The aim was a quarter of release 0.4.0's time. **It is unchanged, at [1.8 times](enumeration-of-hard-covers.md).** These are counts for each left-hand side of the result:

| Cover | ns | Sets scanned | Sets projected | Nodes on bitmaps | Their evaluations | Items before subtraction | Merge steps |
|---|---|---|---|---|---|---|---|
| 73025 at 1 million rows, 37 sampled regions | 1,120 | 23 | 6 | 1.9 | 7.2 | 1.9 | 9.9 |
| The same, its 7 million lowest items | 2,970 | 248 | 68 | 2.1 | 8.1 | 1.4 | 13 |
| 9101 at 4 million rows | 970 | 48 | 11 | 1.2 | 4.7 | 1.5 | 7.8 |

Encoding adds 320 ns, of which DEFLATE has 140. No method has over 14% of the samples.

| Option | Result |
|---|---|
| Truth tables of the lowest columns, one bit for each subset and right-hand side (counted) | The lowest 9, 11 and 15 columns have only 4, 9 and 40 items for each prefix, and 8, 12 and 19 right-hand sides. That makes 600 to 2,500 vector operations an item, and the merges remain |
| Reducing nodes of over 4,096 sets to their maximal sets | Among the lowest items, 990,668 sets became 5: a composite rule keeps such a node open. Projecting fell to a quarter, but reducing took more than that saved, at 0.3 to 1 µs a set |
| An exact test for an empty subtree, by right-hand side | 7 to 26% fewer scans, but under 4% fewer nodes, and no less time |
| The compiler options of a worker in place of those of `profile` | 5% |

Only 13 to 17% of the nodes on bitmaps have no item, so better pruning cannot give much. Untried: dropping what a node's few largest sets dominate, which should save about a tenth on such a cover.

## What is left

- At full size, no near rule got a region. Every value of an unselective column is heavy there, so [its estimate](near-rules.md) is several shuffles. On smaller tables those regions save half the operations.
- Each round ends by checking every node with a pending pair. Larger tasks, or pairs that wait across rounds, would divide that work.
- Filling planes takes 2 ns for each row and source. Bit slices and vectors should take a third of that, on full tiles.
