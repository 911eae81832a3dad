# Enumerating the result

## Subtraction instead of critical sets

### Problem

MMCS took 5 to 8 µs for each left-hand side of a `natural` table, about half of a job. Counters on seed 1 at 100,000 rows (359,260
agree sets, 9.4 million left-hand sides) showed why: most nodes have under 4 refuting sets, but over 600 critical ones.

### Options

Counts on that cover, from throwaway programs with plain lists.

| Algorithm | Nodes | Critical sets, summed over the nodes |
|---|---|---|
| One tree for all right-hand sides, columns in a fixed order, each with an inherited mask of open right-hand sides | 6.7 million | 9.3 billion |
| The same, the rarest column first at each node | 6.3 million | 8.8 billion |
| The same, the smallest difference set first, as in MMCS | 6.5 million | 29.8 billion |
| Rarest first, critical sets projected and deduplicated at each node | 6.3 million | 1.4 billion |
| The same, and reduced to the maximal ones | 6.3 million | 0.64 billion, after filtering 5.2 billion |
| **Subtraction; kept** | 10.0 million | none; 98 million items merged against 339 million |

We had expected projection to be the answer. It shrinks the lists 14-fold, but building them costs nearly what the long lists did.

Subtraction (`SubtractionEnumerator`) finds the extensions that are minimal for a node, whatever its path. An extension that does not
need the node's last column is also in the output of the earlier siblings, and both lists are sorted. It finds 1.8 times the final items.

That factor has no bound. It is 10 on `uniprot-60`, and exponential on a cover of a few large sets. `ResultEnumerator` therefore gives
subtraction a budget of counted work, which the finished items replenish, and gives a part that exceeds it to MMCS.

CPU seconds on 4 cores of a loaded machine, timed alternately; medians of three with their ranges. MMCS ran once on seed 3, earlier.

| Seed, at 100,000 rows | Left-hand sides | MMCS | Now |
|---|---|---|---|
| 1 | 9.4 million | 49 (48-51) | 5.8 (5.8-6.1) |
| 2 | 19.2 million | 96 (95-106) | 7.9 (7.7-8.7) |
| 3 | 57.5 million | 467 | 36 (35-42) |

Smaller covers, in warm single runs:

| Cover | Left-hand sides | MMCS, CPU seconds | Now |
|---|---|---|---|
| `store_sales` | 181,672 | 1.19 | 0.15 |
| `tpch_wide` | 169,397 | 0.43 | 0.11 |
| `inventory_wide` | 39,553 | 0.07 | 0.05 |
| `natural`, 97 classes, levels 0-4 | 468,757 | 13.0 | 2.9 |
| `natural` seed 3 at 800,000 rows, levels 0-4 of its whole cover | 21,555 | 19.9 | 5.8 |
| `uniprot-223`, levels 0-3 | 99,374 | 5.8 | 5.0 |
| `uniprot-60` | 872,608 | 0.88 | **1.32** |

`uniprot-60` pays for attempts that exceed the budget. Halving the budget after each such part took it from 1.86 to 1.32 s.

### Regions

Subtraction needs all earlier output, so the required columns of a region are tested against their critical sets instead, in sorted
batches. Regions of at most a million items take 10.5 CPU seconds on seed 1, against 6 for one region. Subtracting between regions
would make workers exchange their output, and would tie each region to the survival of others; it was not built.

### Small changes

| Change | Gain by itself |
|---|---|
| Evaluating up to 7 columns in one pass, a branch-free merge between tasks, and reused buffers; kept | About 10% together; each alone was within the noise |
| Columns renumbered by their frequency in the cover | 7% and 12% on seeds 2 and 3 |
| Renumbered greedily, each set weighted by 1.5 to the power of its size (commit 8a8c64ed); removed | 3%, 0% and 25% of the counted work. With a base of 2 it was two to three times slower |

### Distance from the hardware

Seed 3 takes 96 million nodes, 4.2 billion tests of a set and 1.1 billion copies. A loop that only filters words took 0.6 ns a step on
the same cores, so these steps alone would take 3 to 4 s. The profile is flat: merging 20%, selecting 16%, projecting 12%, and the
rest in loops of a few iterations. The Vector API was not tried, because nine nodes in ten have under 8 sets. Such nodes now use
[bitmaps with lookup tables](enumeration-of-hard-covers.md).

## MMCS on bitmaps

### Problem

Each MMCS node copied its lists of agree sets. On `dense-1m` a node had about 10 to 30 refuting sets and 500 to 2,500 critical ones, so
copying was most of the 10 CPU seconds of enumeration. Queued copies also [filled small heaps](validation-memory.md).

### Options

All enumerations of one `dense-1m` job, replayed in a warm JVM on 8 cores of a busy machine, with equal result hashes. Mostly single runs.

| Lists | CPU seconds |
|---|---|
| Copies of the sets | 9.8, 9.9 |
| Dense bitmaps over a transposed matrix, transposed again when sparse | 7.0 to 8.6; a third of the samples in the transposing |
| Only the nonzero words of the bitmaps, unsorted cover | 9.8 |
| The same on a sorted cover; kept | 3.5 to 4.1 |
| The same, transposed again when sparse | 4.0, 4.3 |
| The same, each list filtered from its parent on demand | 3.1 to 3.4, but no gain in a cold JVM (4.6 to 5.3 against 4.5 to 5.5) |

Sorting is the whole gain: sets that share their selective columns then share words. We had expected it from the lazy lists.

The work that makes a task fork now counts refuting sets, of which `uniprot-223` has hundreds for each node.

### Small inputs

With batches of three candidates, 40% of the samples were thread wakeups. A small enumeration or validation round therefore runs its
first millisecond on the calling thread (`CallerFirstCompute`). Its gain was not timed by itself.
