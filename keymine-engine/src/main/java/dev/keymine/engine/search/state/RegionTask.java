package dev.keymine.engine.search.state;

import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/**
 * A region, and the only rows that are searched for it.
 *
 * @param route the columns by which the rows are shuffled; they determine the region's path
 * @param scope filters that a row must pass
 * @param isCell whether the last of those lists heavy values of the route, each of which is a cell
 * @param cellRowCount 0, unless this is a single cell whose constants are known and in its path
 */
public record RegionTask(
    PairRegion region,
    ColumnSet route,
    List<BucketFilter> scope,
    boolean isCell,
    long cellRowCount) {
  public RegionTask(PairRegion region, ColumnSet route, List<BucketFilter> scope) {
    this(region, route, scope, false, 0);
  }

  /** Returns the cells of the rows that have {@code keyValues} under a key of the route. */
  public RegionTask selectCells(ShuffleKey key, long... keyValues) {
    BucketFilter filter = BucketFilter.ofKeys(key, keyValues, /* inverted= */ false);
    return new RegionTask(region, route, addFilter(filter).scope, /* isCell= */ true, 0);
  }

  /** Returns the sorted key values of this task's cells. */
  public long[] getCellKeys() {
    return Objects.requireNonNull(scope.getLast().sortedKeys());
  }

  /** Returns this task of cells with other values of the same key. */
  public RegionTask replaceCells(long... keyValues) {
    return new RegionTask(region, route, scope.subList(0, scope.size() - 1))
        .selectCells(scope.getLast().key(), keyValues);
  }

  /** Returns whether this is a cell, or a branch of one. */
  public boolean isWithinCell() {
    return scope.stream().anyMatch(filter -> filter.sortedKeys() != null && !filter.inverted());
  }

  /** {@code rhs} must be a subset of the region's. */
  public RegionTask withRhs(ColumnSet rhs) {
    return new RegionTask(
        region.removeRhs(region.rhs().minus(rhs)), route, scope, isCell, cellRowCount);
  }

  public RegionTask addFilter(BucketFilter filter) {
    List<BucketFilter> filters = new ArrayList<>(scope);
    filters.add(filter);
    return new RegionTask(region, route, filters, isCell, cellRowCount);
  }
}
