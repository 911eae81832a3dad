# H28: a NULL block with some independent NULLs costs a shuffle for each subset

**Status.** [Cells](pull-exchange.md#what-was-built) have replaced the first fix, which the rest of this entry describes, and close its open case. Holders combine any repeated tuple, and the rows that are left go in blocks.
A million rows with 16 such columns of 10,000 values, 2% independent NULLs, six columns of 5 values and one of 1,000 took 14 wide shuffles on four workers of 100 MB, where the higher limit leaves no value heavy. With the limit forced to 3%,
200,000 of those rows took 30; the million were stopped after 200 s on an overloaded machine. The expected failure is now an ordinary test, and `CellPropertyTest` replaces `FrequentTuplesPropertyTest`.

**Found by** an independent tester of the core, on the table of [H3](bug-h3-null-block-shuffles.md) with each of the 16 columns also NULL on 2% of the other rows. Four workers of 100 MB needed 1,747 wide shuffles and 143 s, against 16
without those NULLs. With 10%, the job was unfinished after 425 s.

**Cause.** `PartShuffler` adds columns to the path only if they are constant on all heavy rows. The heavy value NULL of a pivot also has the independent NULLs, so no column is constant until the route has
about log(rows) / log(1 / share) columns of the block. Every smaller subset costs a split.

**Fix.** A region's *open columns* are its path, its allowed columns, and the right-hand sides that the cover does not refute for all of those together. Before a split, the driver takes the frequent tuples of codes
in those columns from the sampled heavy rows. If they have most of those rows, and no bucket is heavy without them, one shuffle finishes the part. Each sender keeps two rows of each tuple, and all other rows.

**Why no violation is lost.** The sample only chooses the tuples, and this holds for any tuples.

1. A sender omits a row only after comparing all its codes with the tuple, and only if the same attempt sends two rows of that tuple. The filter is the sender's last, and attempts count whole or not at all.
2. The route is among the open columns, so those two rows have the omitted row's wave, reducer and partition. A backup may keep other rows, but of the same tuples.
3. Every pair thus has a pair of two different sent rows with the same codes in the open columns. That pair violates the same unrefuted items of the region, in either NULL mode. All pairs differ on the row identity and on unique columns.
4. Under a level limit, a region excludes no column. Without one, the cover must refute only each maximal violated LHS of a right-hand side. Every pair that violates it has exactly that agree set, so its region excludes none of them.
5. On the next night, two old rows may replace a pair with a new row. What they violate is then refuted by a valid set, or by a lost set, for which the old pairs are searched.

**Measured** on a million rows and four worker processes, in single runs on a loaded machine. The cells give wide shuffles. Each finished result has the checksum of the old build's on workers of 1,500 MB.

| Independent NULLs | Values of the other columns | Before, 100 MB | After, 100 MB | Before, 1,500 MB |
|---|---|---|---|---|
| 2% | 1,000, 5,000, 50,000 | 947, stopped at 60 s | 88, 17 s | 14, 14 s |
| 10% | The same | 1,036, stopped at 60 s | 70, 17 s | 66, 48 s |
| 30% | The same | Not run | 28, 18 s | 27, 31 s |
| 2% | 2, 2, 3, 5, 1,000, 50,000 | 1,143, stopped at 40 s | 14, 8 to 14 s in three runs | 20, 14 s |
| 2% | Six times 5, and 1,000 | Not run | 3,060, stopped at 90 s | 44, 14 s |

One of those three runs had two retries, whose cause was not recorded.

**Still open** is the last row, in which no shuffle was deduplicated. The likely cause is that the six columns stay in the regions' tails, and so give the heavy rows 15,625 tuples, none of them frequent.

**Failed attempt.** Columns that spread the heavy rows were made the first branches of a split, even if they were in the tail, when they were fewer than the nearly constant branches. The last table was then unfinished
after 70 s, with 302 wide shuffles and 437 narrow checks. The change was removed.

**Not implemented.** Treating a nearly constant column as constant is not exact. Copying the exceptional rows to every reducer needs a new kind of scope beside the next night's.

More tuples would not help the open case. The sample has about one heavy row for each of its 15,625 tuples, so it misses many, and a request holds under 1,000. Senders could instead drop the third
row of any tuple that they meet. That is exact, but the driver would have to bound the number of distinct tuples from the sample, and an underestimate sends a reducer more rows than it can hold. This was not tried.

**Tests.** `HeavyRowsTest.needsNoShuffleForEachSubsetOfColumnsThatAlsoHaveIndependentNulls` was an expected failure, and now takes 20 of at most 39 wide shuffles.
`needsNoShuffleForEachSubsetOfNullColumnsBesideLowCardinalityColumns` is the expected failure of the open case.
`matchesReferenceIfHeavyRowsAreNearlyConstant` requires over 20 parts on the path of H3. The fix takes over some of those and left 13, so the test has 300 more seeds, and 53 such parts.

`FrequentTuplesPropertyTest` compares three nights with the reference, under faults. It fails if senders keep no row of a tuple, if they compare only hashes, if they do not restore the route's keys, or if the open columns lack the right-hand sides.
All these new seeds equal the reference. The last four columns count the seeds that have such a job with a deduplicated shuffle.

| Thresholds | Seeds | Any job | Next night | Resumed | Retried |
|---|---|---|---|---|---|
| Small | 1,500 from 128000 | 529 | 160 | 217 | 222 |
| Default | 200 from 130000 | 60 | 17 | 0 | 21 |

**Cost.** Each heavy part that would be split takes one more pass over at most 2,048 sampled rows and a lookup in the cover. With frequent tuples it takes a second plan, which on the next night builds a second key filter.
A request to a sender carries up to about 16,384 codes. Tables without heavy values do not run this code. `StreamPlan` has a new component; no stored format changes.
