# Bounding the memory of the search

## Problem

One shard of `planted-2m` with `-Xmx128m` and 18 threads ended in an `OutOfMemoryError`. We suspected validation, and heap dumps
showed that it was only the second cause:

| Dump | Largest holders |
|---|---|
| First | 62 MB of agree sets in 1,158 arrays of enumerator nodes: each forked subtree copied its lists |
| After that was fixed | Copies of large groups in queued and running validation tasks, and each thread's refiner tables, sized for the largest group |

## Design

- Enumerator nodes are [bitmaps over one shared matrix](enumeration.md). Forked tasks have a byte budget, and a subtree that does not
  fit runs in its parent's task.
- `GroupSplitter` sorts one array of row offsets in place, a byte of one column at a time. The children of a group take turns, and all
  threads share each pass in slices of eight chunks. That takes 9 bytes a row at any depth, where each thread took about 50 bytes a row
  and a copy of the records at each depth.
- All other buffers are sized by the chunk. `RoundBudget` reserves them: an eighth of the pool for the threads, and a 64th for each of two tables.
- `explain` boxes about 1,000 records at a time instead of a whole partition.

Sorting the records themselves would need no memory. It was rejected without a trial, because a repeated request may read the same
partition at the same time.

The first version gave every round the same share. The eight concurrent checks of suspects then probably exhausted the pools of 36 MB
workers, so such a check now gets a 64th.

## Results

| Run, with `-XX:+ExitOnOutOfMemoryError` | Before | After |
|---|---|---|
| The shard above | `OutOfMemoryError` after 67 s | `result_too_large` with levels 0-5 after 132 s, at most 61 MB live |
| `random-1m`, 16 columns of 8 values, 96 MiB, 32 threads (`SmallHeapTest`) | `OutOfMemoryError` after 3 s | Complete in 7.5 s |

The second run took 17 s when chunks shrank to 256 rows before threads were given up, and every pass was a task of its own. With
ample memory its validation took 1.48 s before and 1.42 s after.

On `random-16m` with 19 columns of 8 values, whose groups have 2 million rows, in a 2 GiB heap on 8 cores: 42 -> 3 full collections,
3.2 -> 0.7 s of pauses, and 34 -> 10 s in all. These are single runs, and the second includes the [joins](join-validation.md).

Not reserved: the agree sets that a round collects beyond its allowance for each candidate, and a join's fallback trie while a thread
uses one that is not kept.
