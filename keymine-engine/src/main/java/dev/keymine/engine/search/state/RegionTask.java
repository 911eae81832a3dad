package dev.keymine.engine.search.state;

import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.kernel.region.PairRegion;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;

/**
 * A region, and the only rows that are searched for it.
 *
 * @param route the columns by which the rows are shuffled; they determine the region's path
 * @param scope filters that a row must pass
 */
public record RegionTask(PairRegion region, ColumnSet route, List<BucketFilter> scope) {
  public RegionTask addFilter(BucketFilter filter) {
    List<BucketFilter> filters = new ArrayList<>(scope);
    filters.add(filter);
    return new RegionTask(region, route, filters);
  }
}
