package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Tells which right-hand sides need no search for an LHS with a column. Not thread-safe. */
final class DecidedRhs {
  private static final int MAX_CACHED_COUNT = 256;

  private final List<ColumnSet> closures;
  private final List<Item> items;

  /** The columns of the composite left-hand sides. Only these of a path matter. */
  private final ColumnSet compositeColumns;

  private final Map<ColumnSet, List<ColumnSet>> cache = new HashMap<>();

  DecidedRhs(List<ColumnSet> closures, List<Item> items) {
    this.closures = closures;
    this.items = items;
    compositeColumns =
        items.stream()
            .map(Item::lhs)
            .filter(lhs -> lhs.size() > 1)
            .reduce(closures.getFirst().retainBelow(0), ColumnSet::union);
  }

  /** Returns, by bit, its closure and what is decided for it together with {@code path}. */
  List<ColumnSet> listByColumn(ColumnSet path) {
    if (items.isEmpty()) {
      return closures;
    }
    if (cache.size() == MAX_CACHED_COUNT) {
      cache.clear();
    }
    return cache.computeIfAbsent(path.intersect(compositeColumns), this::computeByColumn);
  }

  private List<ColumnSet> computeByColumn(ColumnSet path) {
    List<ColumnSet> decided = new ArrayList<>(closures);
    for (Item item : items) {
      ColumnSet rest = item.lhs().minus(path);
      for (int bit = 0; bit < closures.size(); bit++) {
        if (closures.get(bit).containsAll(rest)) {
          decided.set(bit, decided.get(bit).union(item.rhs()));
        }
      }
    }
    return decided;
  }
}
