# H28 (open): a NULL block with some independent NULLs costs a shuffle for each subset

**Found by** an independent tester of the core, on the table of [H3](bug-h3-null-block-shuffles.md) with each of the 16 columns also NULL on 2% of the other rows. Four workers of 100 MB needed 1,747 wide shuffles and 143 s, against 16
without those NULLs. With 10%, the job was unfinished after 425 s. Workers of 400 MB needed 15 shuffles for the table with 2%, and gave the same result.

**Cause.** `PartShuffler` adds columns to the path only if they are constant on all heavy rows. The heavy value NULL of a pivot also has the independent NULLs, so no column is constant until the route has
about log(rows) / log(1 / share) columns of the block. Every smaller subset costs a split.

**Considered, and not implemented.**

- Treating a nearly constant column as constant skips the pairs of the exceptional rows, and so is not exact.
- The heavy rows could be divided into those with the most frequent pattern and the exceptions. Pairs within the first group agree on the block. The pairs with an exception would need the exceptions copied to every reducer,
  as `trySpreadRows` copies new rows. That needs a new kind of scope, which must also combine with the next night's, and it helps only while the exceptions fit one reducer.
- Splitting by the other columns first does not help: the left-hand sides with only columns of the block remain, and no route of theirs spreads the heavy rows.

The second is a new path in the exact search, and the result is exact without it, so it was not started in a round of corrections.

**Test.** `HeavyRowsTest.needsNoShuffleForEachSubsetOfColumnsThatAlsoHaveIndependentNulls` is an expected failure. It first requires the result of large workers, and then at most three wide shuffles for each column.
