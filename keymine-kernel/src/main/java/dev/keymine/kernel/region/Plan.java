package dev.keymine.kernel.region;

import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.lattice.ColumnSet;
import java.util.List;

/**
 * What is left to check in a region. A pair can refute something new only if it differs on an
 * {@code open} RHS, or agrees on a branch and differs on an RHS of that branch. More agree sets
 * never invalidate a plan.
 *
 * @param open the right-hand sides that are unrefuted for the path alone
 * @param branches from the highest column to the lowest
 * @param oldPairBranches the columns of the branches that need the pairs of old rows too
 */
record Plan(
    PairRegion region,
    ColumnOrder order,
    ColumnSet open,
    List<Branch> branches,
    ColumnSet oldPairBranches) {
  /** Returns the subregion that has branch {@code index}, and no earlier one. */
  PairRegion createSubregion(int index, List<ColumnSet> closures) {
    Branch branch = branches.get(index);
    return removeBranches(index)
        .requireColumn(closures.get(branch.column()), branch.rhs().union(open));
  }

  /** Returns the subregion without the first {@code index} branches. */
  PairRegion removeBranches(int index) {
    long[] earlier = new long[open.words().length];
    for (int i = 0; i < index; i++) {
      earlier[branches.get(i).column() >>> 6] |= 1L << branches.get(i).column();
    }
    return region.removeColumns(new ColumnSet(earlier));
  }
}
