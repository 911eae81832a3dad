package dev.keymine.engine.search.region.driver;

import dev.keymine.engine.search.region.round.RegionTask;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.kernel.region.PairRegion;
import java.util.List;

/** A region whose rows are too many for one reducer. It hands out one task for each branch. */
final class RegionSplit {
  /** The branches are planned again when the cover has received this many times the sets. */
  private static final double REPLAN_GROWTH = 1.25;

  private final SearchState state;
  private final RegionTask whole;
  private final int[] order;

  /** The region without the branches that have been handed out. */
  private PairRegion rest;

  private List<Branch> branches = List.of();
  private long plannedSetCount = -1;

  /**
   * The cover must refute every RHS of {@code whole} for its path alone.
   *
   * @param order the allowed columns, from the least to the most selective within the rows
   */
  RegionSplit(SearchState state, RegionTask whole, int[] order) {
    this.state = state;
    this.whole = whole;
    this.order = order;
    rest = whole.region();
  }

  /** Returns the number of tasks that are left, which further agree sets may lower. */
  int countTasks() {
    if (plannedSetCount < 0
        || (!branches.isEmpty() && state.getAddedSetCount() > REPLAN_GROWTH * plannedSetCount)) {
      long setCount = state.getAddedSetCount();
      branches = state.planBranches(rest, order);
      // Only now: after an interrupted plan, another slot must not take the region for finished.
      plannedSetCount = setCount;
    }
    return branches.size();
  }

  /** Removes the next of the tasks that {@link #countTasks} has counted. */
  RegionTask takeTask() {
    Branch branch = branches.removeLast();
    PairRegion region =
        rest.requireColumn(state.space.closures().get(branch.column()), branch.rhs());
    rest = rest.removeColumn(branch.column());
    return new RegionTask(region, whole.route().with(branch.column()), whole.scope());
  }
}
