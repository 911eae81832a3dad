package dev.keymine.engine.search.state;

import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;

/**
 * A region, and the only rows that are searched for it.
 *
 * @param route the columns by which the rows are shuffled; they determine the region's path
 * @param scope filters that a row must pass
 * @param isCell whether those are the rows of one heavy value of the route
 */
public record RegionTask(
    PairRegion region, ColumnSet route, List<BucketFilter> scope, boolean isCell) {
  public RegionTask(PairRegion region, ColumnSet route, List<BucketFilter> scope) {
    this(region, route, scope, false);
  }

  /** Returns the cell of the rows that have {@code keyValue} under a key of the route. */
  public RegionTask selectCell(ShuffleKey key, long keyValue) {
    BucketFilter filter = BucketFilter.ofKeys(key, new long[] {keyValue}, /* inverted= */ false);
    return new RegionTask(region, route, addFilter(filter).scope, /* isCell= */ true);
  }

  /** Returns whether this is a cell, or a branch of one. */
  public boolean isWithinCell() {
    return scope.stream().anyMatch(filter -> filter.sortedKeys() != null && !filter.inverted());
  }

  /** {@code rhs} must be a subset of the region's. */
  public RegionTask withRhs(ColumnSet rhs) {
    return new RegionTask(region.removeRhs(region.rhs().minus(rhs)), route, scope, isCell);
  }

  public RegionTask addFilter(BucketFilter filter) {
    List<BucketFilter> filters = new ArrayList<>(scope);
    filters.add(filter);
    return new RegionTask(region, route, filters, isCell);
  }
}
