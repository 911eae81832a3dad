# H3: columns that are NULL on the same rows cost a shuffle for each subset

**Found by** an independent tester of the search. With 16 of 20 columns NULL on the same 30% of a million rows, four workers of 100 MB needed 2,645 wide shuffles and 271 s, and 15 shuffles without the NULLs.

**Cause.** Rows too many for one reducer are shuffled again by each branch of their region. A branch that is constant on those rows leaves them together, so the splits went through the lattice of those columns, each with a
narrow check and a scan of the table. A reducer drops such a group at once; the driver had no such test.

**Fix.** If the sample suggests that heavy rows are constant on two allowed columns or on an excluded one, one scan of all rows proves which are, for each value of the route. Constant on an excluded column, the rows have no
pair in the region. Otherwise all constant columns join the path in one step: a pair that violates an LHS also violates it with them. A light value in the same hash bucket would spoil the proof, so up to three further
filters with other seeds separate such values first. The sample only chooses what to test.

The tester's table now takes 16 wide shuffles and 8.9 s, in one run on a loaded machine.

**Tests.** `HeavyRowsTest.needsNoShuffleForEachSubsetOfColumnsThatAreNullTogether` had 166 wide shuffles before the fix, and 8 after it. `matchesReferenceIfHeavyRowsAreNearlyConstant` compares two nights of tables with exceptions
and hash collisions with the reference.

**Cost.** One to four scans for each heavy part whose sample looks constant. Other tables do not run this code.

**Limit.** A column that is only nearly constant on the heavy rows is split as before. The test's table stayed within its limit of 39 shuffles with 10 and with 4,000 rows of other NULL patterns; larger tables of that kind were not tried.

**Checked.** 300 new seeds from 91000 of `matchesReferenceIfHeavyRowsAreNearlyConstant` equal the reference, with its small thresholds and with the default ones. Only the small ones make rows of those tables heavy.
[The cost of all corrections](cost-of-corrections.md) has the times of a cold profile.
The tester's script passes, with 16 wide shuffles.
