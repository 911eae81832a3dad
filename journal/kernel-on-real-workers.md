# The kernel on real workers

## Problem

640 million rows on 32 machines take 67 to 73 µs of CPU time a row, and the target needs about half. **That was missed:** replays became 1.17 times as fast, and a whole job of 4 million rows gained nothing measurable.

These are the shares of one worker's Java samples in build ff975c12, on seed 9103 and AMD EPYC VMs of family 26. The first two columns are from a run without compression, and the codec's row is from the run with it.

| Part | Rules and bounded pass | Pivots |
|---|---|---|
| Bounded pass | 32% | 2% |
| Scoring, and staging its inputs | 4% | 13% |
| Finding slots, filling and clearing planes, thresholds | 3% | 12% |
| Listing, comparing and looking up the pairs that pass | 5% | 11% |
| Comparing other pairs, and the tree walk | 4% | 14% |
| Splitting and scanning groups | 5% | 20% |
| Copying groups | 2% | 3% |
| Selecting sets, plans, lookups | 4% | 8% |
| Packing, partitioning, TLS | 30% | 12% |
| Compression and decompression | 11% | 8% |

The two largest costs of [the earlier profile](kernel-in-whole-jobs.md), copies and selections, are gone. No method has over 11%, so no single change can give much.

## Method

A job of seed 9101 with 16 million rows, and one of 9103 with 4 million, saved about a million rows from the middle of each pivot: the partial records that the reducer had, with the sets that it knew by then.
Builds replayed them side by side, one thread each, on a Xeon VM at a load of over 40 on 32 hyper-threads. Equal builds differ by about 4%. Figures are of single runs, on pivots that were also used for tuning.

## What was kept

| Change | Why it was slow | Its own gain |
|---|---|---|
| No vector that the scoring loop carries is the receiver of a call | In some processes, C2 allocated two vectors at each step, and scoring took twice as long | 0 of 12 processes had the long code, against 11 of 16. Most of those had other new vector loops; the old build had a run that was 40% slower, probably for this reason. Two real workers showed no such allocations |
| Planes start on cache lines | Each load of a plane spanned two | 17 to 22% of the scoring, and 25 to 32% of the filling |
| Copied records are padded to lines, and start on one | A comparison read four lines, and a record of under 64 bytes was scanned by scalar code | 3% in all |
| Planes are intersections of bit slices, and are not cleared | A store for each row and column, and another to clear it | 850 to 570 samples, of 10,000. Without the alignment, nothing |
| Exact sources number their codes | A frequent code that collided in 256 slots let all its pairs pass | 62 to 31 operations a row on one pivot of seven; nothing on the others |
| So does the LHS of a rule of one column | Its hash let one pair in 256 pass. Screens that were planned for 0.01% had 0.4% | 2%; up to 13% on one pivot |
| An input of a screen costs 4 sampled pairs, not 0.5 | Rules were half of all inputs, and many saved less than they cost | 1 to 10%, nearly all on one pivot |
| A screen's pass rate is the mean of all its groups, and a split group counts an eighth at the planned rate. A constant RHS lowers no threshold | The last large group set the rate. Once that made the node split, it was never measured again | 2%, which is within the noise |
| The vote for a usual code spans the group | Its 15 rows were adjacent, and so could be one document | None measured. We had guessed that this caused the overruns; the one that we saw had a real minority of 26% |
| A holder loads only the words that a partial record takes from a row | It touched every line of the row | Not measured |

Java cannot align an array, so `CacheLines` reads its address through `Unsafe`, as a hint only. Native memory would need a second version of the scalar loops.

| All changes, against ff975c12 | Before | After |
|---|---|---|
| Nine pivots, 512 bits, CPU seconds of two runs | 23.6, 22.7 | 20.1, 19.2 |
| The same with 256 bits | 27.8, 38.9 | 26.4, 25.8 |
| The search of seed 9104, not tuned on, with 4 million rows on one worker; equal checksums | 347 | 344 |

With 256 bits, three of the nine pivots are 15 to 35% slower. They are now screened where they were split, and the costs of the methods are those of 512 bits.

## What did not help

| Option | Result |
|---|---|
| Vectors for finding the slots, from interleaved rows | As fast as the scalar loops |
| A hash of each code moves with its row when a large group is cut, so that its pieces read no record | Reading codes fell by 16%, and sorting took that. 2% slower in all |
| `KeyGrouper` without unpredictable branches | 17 to 12 ns a row where half of the keys repeat, but 5 to 9 where none does |
| A loop of two inputs for rules of one column | Within the noise |
| Pass rates that drift back, but still follow the last group | 330 instead of 110 operations a row on one pivot, whose overruns repeated |
| Other costs of rows, sources, inputs, passes, tables and weights, each by a factor of 1.5 to 5 | Within 4% |
| The compiler's default limits for inlining and loops | 2%, within the noise |

## Compression stays

On 32 machines it saved 620 B a row for about 5 µs. At 7.6 to 11 ns for a byte in the operating system and in Java, those bytes cost 4.7 to 6.8 µs, so it is neutral on busy cores.
Without it, the job took 542 s against 519 s, since the links filled in its first four minutes.

## What is left

- Splitting a large group reads one cache line of each record for each branch, which is 7% of a worker. Extracting the codes of all its branches in one pass should save half.
- A holder takes about 70 ns to load a row for a slice, which is 4 to 6%. Each is on another page of memory, so we suspect the TLB.
- Rules are still 40% of the inputs of screens.
- Scoring costs twice as much with 256 bits, which the choice of a method ignores.
