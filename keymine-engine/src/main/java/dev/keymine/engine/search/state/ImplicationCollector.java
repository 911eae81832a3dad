package dev.keymine.engine.search.state;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.kernel.region.Implications;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Collects the short items that plans may take to hold. Thread-safe. */
final class ImplicationCollector {
  private static final int MAX_LHS_SIZE = 3;

  /** Every task carries the items, and a composite one applies only below some branches. */
  private static final int MAX_COMPOSITE_COUNT = 128;

  /** A column is at most this many bits more selective than its proxies. */
  private static final double MAX_PROXY_BITS = 2;

  private final SearchSpace space;
  private final List<ColumnSet> proxies = new ArrayList<>();

  @GuardedBy("this")
  private final Map<ColumnSet, ColumnSet> rhsByLhs = new LinkedHashMap<>();

  @GuardedBy("this")
  private int compositeCount;

  ImplicationCollector(SearchSpace space) {
    this.space = space;
    double[] bits = space.selectivityBits();
    for (int bit = 0; bit < space.getBitCount(); bit++) {
      double minBits = bits[bit] - MAX_PROXY_BITS;
      proxies.add(
          space
              .getEmptySet()
              .with(
                  Arrays.stream(space.closures().get(bit).without(bit).toArray())
                      .filter(lower -> bits[lower] >= minBits)
                      .toArray()));
    }
  }

  /** The cover must refute every violated extension of {@code lhs -> rhs}. */
  synchronized void addItem(ColumnSet lhs, ColumnSet rhs) {
    if (lhs.size() > MAX_LHS_SIZE || space.computeClosure(lhs).containsAll(rhs)) {
      return;
    }
    if (lhs.size() > 1 && !rhsByLhs.containsKey(lhs)) {
      if (compositeCount == MAX_COMPOSITE_COUNT) {
        return;
      }
      compositeCount++;
    }
    rhsByLhs.merge(lhs, rhs, ColumnSet::union);
  }

  synchronized Implications getImplications() {
    List<Item> items = new ArrayList<>();
    rhsByLhs.forEach((lhs, rhs) -> items.add(new Item(lhs, rhs)));
    return new Implications(items, proxies);
  }
}
