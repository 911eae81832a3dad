# Listing millions of items in canonical order

## Problem

The dense table at 1 million rows has 19.2 million items, or 520 MB of canonical lines, which must
be sorted bytewise. The search stores them as 438,614 merged items; the result file has 1.4 MB.
Listing must not take longer than the search, and must work in a coordinator's heap.

## Design

The lines are never sorted. Bytewise order is the depth-first order of a trie over the LHS columns,
with children ordered by their decimal strings. The lister descends that trie with lists of merged
items, and expands a class only when it reaches one of its columns. Subtrees are formatted in
parallel and written in order. If the merged items do not fit the budget, ranges of subtrees are
loaded in turn. `jsonl` and `csv` are the same traversal with other tokens.

Sorting packed keys was considered and not built: 13 columns of 6 bits do not fit a `long`, and it
needs memory for every expanded LHS.

## Measurements

Cold JVM without an AOT cache, 8 cores of an AMD EPYC VM that other work loaded, from an open result
file to `/dev/null`. Three alternating runs, in milliseconds.

| Version | 3.0 million items | 19.2 million |
|---|---|---|
| Loops over an item's classes, recursive traversal (c1a897d) | 428-492 | 1,182-1,550 |
| Items translated to column masks, so a step is a few word operations; one capacity check per LHS | 267-443 | 879-1,061 |
| Iterative traversal (18466e2); larger task queues; a task copies its items | 245-259 | 633-707 |

The last row has three changes. The iterative traversal alone, in runs that did not alternate, took
19.2 million items from 1,342-1,392 ms to 799-841 ms.

Once compiled, the iterative version takes about 50 ms and 250-300 ms. So a cold listing is mostly
JIT warm-up, and the goal of 150 ms for 3 million items is missed without an AOT cache.

A synthetic result of 9 million merged and 640 million expanded items took 8.7 s with an 8 GB heap.
With a 256 MB heap it needs many passes: one run took 28 s, and another was stopped at 30 s.

## Wrong guesses

- The profile blamed the trie step, but the cold time hardly followed the warm time. With
  `-XX:TieredStopAtLevel=1` the second version took 415 ms, against 1,342-1,392 ms with all tiers.
  `-XX:+PrintCompilation` showed why: C2 took about 280 ms for the recursive method, and compiled it
  three times because of uncommon traps. Meanwhile eight threads ran profiling code. A loop around a
  small step method removed most of that.
- The design assumed 2 million merged items for this table. That is about the number of expanded
  left-hand sides; merging gives a further factor of nearly five.
