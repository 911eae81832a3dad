package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.search.state.OpenPivots;
import dev.keymine.engine.search.state.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.kernel.region.PairRegion;
import java.util.List;

/** A region whose rows are too many for one reducer. It hands out one task for each branch. */
final class RegionSplit {
  /** The branches are planned again when the cover has received this many times the sets. */
  private static final double REPLAN_GROWTH = 1.25;

  private final SearchState state;

  /** The region without the branches that have been handed out. */
  private OpenPivots.Split remainder;

  private List<Branch> branches = List.of();
  private long plannedSetCount = -1;
  private volatile int plannedCount;

  /**
   * The cover must refute every RHS of {@code whole} for its path alone.
   *
   * @param order the allowed columns, from the least to the most selective within the rows
   */
  RegionSplit(SearchState state, RegionTask whole, int[] order) {
    this.state = state;
    remainder = new OpenPivots.Split(whole, order);
  }

  /** Returns the split whose tasks are the pivots of {@code root}. */
  static RegionSplit ofRoot(SearchState state, PairRegion root) {
    return new RegionSplit(
        state, new RegionTask(root, root.path(), List.of()), root.allowed().toArray());
  }

  /** Returns what {@link #countTasks} has last counted, less the taken tasks. Thread-safe. */
  int getPlannedCount() {
    return plannedCount;
  }

  OpenPivots.Split getRemainder() {
    return remainder;
  }

  /** Returns the number of tasks that are left, which further agree sets may lower. */
  int countTasks() {
    if (plannedSetCount < 0
        || (!branches.isEmpty() && state.getAddedSetCount() > REPLAN_GROWTH * plannedSetCount)) {
      long setCount = state.getAddedSetCount();
      branches = state.planBranches(remainder.rest().region(), remainder.order());
      plannedCount = branches.size();
      // Only now: after an interrupted plan, another slot must not take the region for finished.
      plannedSetCount = setCount;
    }
    return branches.size();
  }

  /** Removes the next of the tasks that {@link #countTasks} has counted. */
  RegionTask takeTask() {
    Branch branch = branches.removeLast();
    plannedCount = branches.size();
    RegionTask rest = remainder.rest();
    remainder =
        new OpenPivots.Split(
            new RegionTask(rest.region().removeColumn(branch.column()), rest.route(), rest.scope()),
            remainder.order());
    return new RegionTask(
        rest.region().requireColumn(state.space.closures().get(branch.column()), branch.rhs()),
        rest.route().with(branch.column()),
        rest.scope());
  }
}
