package dev.keymine.engine.search.state;

import java.util.List;

/**
 * What is left of the pivots that a pass has started, and that {@link FinishedRegions} lacks. The
 * cover is complete for all their other pairs.
 *
 * @param level that of the pass
 * @param encodingId the encoding whose codes the filters of the tasks select
 * @param pivots in the order of their start
 * @param finishedTaskCount of all passes and drivers so far
 */
public record OpenPivots(int level, String encodingId, List<Pivot> pivots, long finishedTaskCount) {
  public static final OpenPivots NONE = new OpenPivots(0, "", List.of(), 0);

  /**
   * A pivot without tasks and splits is finished.
   *
   * @param root the whole pivot, which has no filter
   * @param finishedRowCount the rows that were searched for {@code root} itself
   */
  public record Pivot(
      RegionTask root, List<RegionTask> tasks, List<Split> splits, long finishedRowCount) {
    public boolean isFinished() {
      return tasks.isEmpty() && splits.isEmpty();
    }

    /** Returns a pivot that names no codes, and has at least the work of this one. */
    public Pivot dropFilters() {
      return isFinished() ? this : new Pivot(root, List.of(root), List.of(), 0);
    }
  }

  /** The branches of {@code rest}, in {@code order}, have yet to become tasks. */
  public record Split(RegionTask rest, int[] order) {}
}
