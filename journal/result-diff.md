# Comparing two results

## Problem

A set difference of the listings is wrong. An item can be absent because it is violated, because a
smaller LHS now suffices, or because the other job did not check it. Two snapshots can also merge
their columns differently, and have tens of millions of items each.

## Design

One result is loaded into a set-trie, still merged. Each item of the other is mapped to its classes,
looked up, and, if absent, searched for a subset. It is lost only if there is none and its level was
fully checked. Classes are split only where the two results disagree. A property test compares every
verdict with the rows themselves, for random column orders, levels, `--keys-only` and NULL modes.

## Subset search

The dense table at 100,000 rows against 1 million rows: 8.5 and 19.2 million items, of which 86,911
are common, so nearly every item needs a search. Cold JVM, 8 cores of a loaded AMD EPYC VM, three
alternating runs.

| Search | Time |
|---|---|
| Once per LHS, collecting the RHS of all subsets (kept) | 2.7-3.0 s |
| Once per RHS, pruned by the RHS bits of each subtree, stopping at the first match (e8bee59) | 5.2-7.1 s |

The search was 55% of the profile, and pruning was expected to halve it. It did not make up for
repeating the descent for each RHS class of an item.

Comparing the larger result with itself takes 2.5 s cold and 0.7-0.9 s warm. A synthetic result of 9
million merged items against it was stopped after 30 s, on a heavily loaded machine.
