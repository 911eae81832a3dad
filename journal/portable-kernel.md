# The kernel on every processor

## Problem

The vector loops needed AVX-512's byte shuffles, so AVX2 and Arm ran scalar code, as did the filters and plans of every table of over 63 column classes. Each part of the kernel was also
3 to 10 times from its roofline. The aim was 2.5 times fewer cycles for each operation. **That was missed:** with AVX-512 the loops alone gained about 1.2 times on a replay, and with AVX2 1.5 times.
The rest of [the gain](earlier-figures.md#the-kernel-against-040) is from [the screens](bit-sliced-screens.md), which changed at the same time.

## Method

The inputs are recorded pivots of `natural` seeds 9101 to 9104 with 4 million rows, 9102 with 16 million, and 73019 with one million. The machine was a Xeon VM at a load of 20 to 40 on 32 hyper-threads, without performance counters.
A chain of dependent instructions ran at 2.5 GHz, and a simple loop at about three instructions a cycle.

Two processes with the same code differed by up to 50%, which hid most changes. Two things helped:

- A part's share of the samples, relative to that of unchanged code in the same process.
- Two builds in one JVM, with a class loader each, that take turns at every recorded round. Even that varies by about 5%, and by 25% if each build runs only once.

**A replay overstates planning**, since it plans a whole region for 1/16 of its rows. Work on agree sets had 30% of a replay's samples and 13% of a job's. The job showed two costs that the replays had hidden: the pairs that pass a screen, and the copies.

**Our wrong guess was that the loops wait for memory.** On groups of these sizes they are bound by instructions. C2 spends about half of those on bounds checks and spills: the old split had 49 instructions
in its linking loop alone, and our first comparison of two blocks had 63, of which 16 moved loop invariants to and from the stack. Short loops with few live values compile best.

## What was kept

| Change | Its own gain |
|---|---|
| A group is copied into records whose fields are whole bytes, and those are compared 64 bytes at a time | With the next three: 1.12 and 1.13 times on two pivots with AVX-512, 1.46 and 1.53 with AVX2. The comparison fell from 40% to 13% of the samples there |
| The scan unites the differences of a group's records, and computes agree sets only to find few partners | 38 to 21 cycles a row |
| The split counts the rows of each slot instead of linking them. The scan finds slots with several codes, so the split does not test for them | 45 to 33 cycles a row |
| A vector filter for each run of pairs of one node, and the child's branches in each link | With the next one, 33 to 20 cycles a pair, without the filter itself |
| The first step of a run has a loop of its own, and the second block of a record is compared only for the pairs that the first leaves open | 1.04 and 1.05 times, together with the two changes to the old screen and the split below |
| A screen reads each record word once, stages a block's plane indexes in one array, fills three sources at once, and builds its table with vectors | With the previous one, 1.03 to 1.16 times on four pivots with AVX-512, and 0.98 to 1.13 with AVX2 |
| A screen compares its passing pairs on the first block only, if that has the table's columns | 1.00 to 1.06 times, for a version that also ignored right-hand sides of the second block. No test reached that rule, so it was removed |
| Passing pairs are listed from one compact array, and looked up without a second array of patterns | 1.07, 1.15, 1.21 and 0.93 times |
| A passing pair costs 2.5 pairs in the choice of a method, not 1 | 1.20, 1.13, 0.99 and 0.98 times. Other constants gave 0.6 to 1.6 times, depending on the pivot |
| The loops on sets take any number of words; the first stays in registers | On 90 columns, the three largest of those loops fell from 30% of a job's samples to 8%. If few sets lack a column, the scalar loop that skips the others is faster, and stays |
| The vector kernel is loaded after two seconds of searching, not after 30 million operations | Without it, that job never left the scalar kernel. Loading takes 2 to 3 s, and about one CPU second of its own thread |

The copy is made for each group, not for each partition, so that it fits the round's reservation: a larger group is split first. The scalar kernel makes none, since a column of one bit would become eight.
Vectors of two lanes use the scalar versions of the loops that compress, since NEON has no such instruction. That width is tested, on x86, but no Arm machine was measured.

## When the vector loops are loaded

Jobs of 2 to 6 s on four cores took up to 1.7 times the CPU time of release 0.4.0, for no more operations. Scalar scoring had up to a quarter of their samples, since the kernel changed only
once all ten trials were compiled, which was near the job's end or never. Those compilations also cost CPU time that so short a job does not recover.

So scoring is now compiled alone, after 0.3 s of searching, and used at once. The other loops follow after 10 s, or from the start on a table that is likely to need as long.
User CPU seconds of `keymine profile --format canonical`, in single runs on four cores of a loaded machine, which vary by about 20%:

| Table | Release 0.4.0 | All loops after 2 s | Scoring first, the others directly after it | Scoring alone |
|---|---|---|---|---|
| `grid` | 10.4, 12.5 | 17.8, 21.9 | 13.9 | 12.0, 12.4 |
| `heavy_value` | 5.9, 6.9 | 13.1, 10.4 | 9.7 | 8.7, 10.3 |
| `store_sales` | 13.2, 15.9 | 22.8, 21.1 | 18.4 | 15.7, 16.4 |
| `periodic_snapshot` | 21.2 | 25.1 | Not run | 20.1, with the others after 10 s |

`heavy_value` remains slower: its search takes 2 s, and the scoring loop waits for the compiler for one of them. [A later change](cost-of-real-rules.md#the-vector-loops) shortened that wait, and replaced the trigger.

## What did not help

The ways to compare a pair of cached records, in ns, with `-XX:-UseFPUForSpilling`:

| Layout | 512 bits | 256 bits |
|---|---|---|
| Two blocks of whole bytes, folded to columns | 3.5 | 7.9 |
| The same on cache-line boundaries | 2.9 | 7.4 |
| Dense codes of 16 bits, in two planes of a byte for each column | 2.0 | 3.5 |
| One block, not folded | 1.1 | 2.4 |

| Option | Result |
|---|---|
| Dense codes for each group | Not built. We counted about 1,000 instructions to recode a row, which takes 70 compared pairs to repay with AVX-512; the mean pivot has about 45 |
| One hashed byte for each column | Not built. A false agreement on a branch, or on a right-hand side, would drop a pair that matters |
| Dropping pairs by the equal bytes of one block, before they are folded | No gain: it dropped 35% of the pairs, not the 70% of the first step. Many pairs are dropped for a wide excluded column or right-hand side |
| Comparing the second block only when a pair stops | As fast as the kept version, but it applied only if all allowed columns were in the first block, which one seed missed by two bytes |
| The old screen with vector patterns and scalar lookups, 7 instructions a pair | About 10% of the screen. The bit planes replaced it |
| Reading and hashing a split's codes in one loop | Within the noise |
| Pairing subgroups of up to 5 or 11 rows instead of 7 | Within the noise |
| Planes on cache-line boundaries | 10% of the scoring, or 1.5% in all, and it needs `Unsafe` or native memory |
| Partners only if at most a twelfth of the rows are | 0.97 to 1.16 times on pivots, but 57 instead of 37 CPU seconds on `sparse_identifiers` |
| No copies where most values of the pivot are rare | 0.13 instead of 0.25 µs a row on one cheap pivot, and no gain on three others |
| `-XX:-UseFPUForSpilling` | Faster in four of five pairs of runs, by 4% on average, which is within the noise |
| No bounds checks in the Vector API | No consistent gain, and a fault would corrupt the heap |

## What is left

- The three cheap pivots with 4 to 22 operations a row are up to 18% slower than before, and one with 2 operations 25%, which is 0.1 µs a row at most. A copy takes about 100 ns.
- Scoring takes about 12 instructions for each plane, of which two are logic. Wider tiles would share the others between two vectors.
- The walk down the tree is scalar at every width, and so is the split.
