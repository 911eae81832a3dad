# Enumerating candidates on bitmaps

## Problem

Each MMCS node copied its lists of agree sets. On `dense-1m` a node had about 10 to 30 refuting sets and 500 to 2,500 critical ones, so
copying was most of the 10 CPU seconds of enumeration. Queued copies also [filled small heaps](validation-memory.md).

## Options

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

## Small inputs

With batches of three candidates, 40% of the samples were thread wakeups. A small enumeration or validation round therefore runs its
first millisecond on the calling thread (`CallerFirstCompute`). Its gain was not timed by itself.
