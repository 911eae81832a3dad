package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.engine.shuffle.protocol.BucketFilter;
import dev.keymine.engine.shuffle.protocol.ShuffleKey;
import dev.keymine.engine.validation.driver.FingerprintCheck;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Finds columns that determine others except for a few of their values, as {@code city -> state}
 * does except for Springfield. Such a rule becomes true with a few further columns, and so gives
 * most pivots some candidates. Only the rows of its conflicting values can refute them.
 */
final class NearDependencyFinder {
  /** Rows that agree on the LHS differ on the RHS at most this often, relative to any two rows. */
  private static final double MAX_RELATIVE_DIFFERENCE_RATE = 1.0 / 16;

  private static final double MAX_CONFLICTING_ROW_SHARE = 0.45;
  private static final int MAX_COMPARED_PAIR_COUNT = 2048;
  private static final int MAX_DEPENDENCY_COUNT = 32;

  // A filter selects at most one further row in this many, unless it reaches the size limit.
  private static final int BUCKETS_PER_VALUE = 1024;
  private static final int MAX_BUCKET_COUNT = 1 << 18;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;

  /**
   * A false dependency on one column.
   *
   * @param conflictingRows selects at least the rows that violate it
   */
  record NearDependency(Item item, BucketFilter conflictingRows) {}

  NearDependencyFinder(ClusterSession session, SearchState state, RowSample sample) {
    this.session = session;
    this.state = state;
    this.sample = sample;
  }

  /** Takes likely rules from the sample, and finds their conflicting values on all rows. */
  List<NearDependency> findDependencies(FingerprintValidator validator) {
    int[] bits = state.space.getRepeatingColumns().toArray();
    Item[] suspected = new Item[bits.length];
    session.compute.runAll(bits.length, i -> suspected[i] = inspectColumn(bits[i]));
    List<Item> items =
        Arrays.stream(suspected)
            .filter(item -> !item.rhs().isEmpty())
            .limit(MAX_DEPENDENCY_COUNT)
            .toList();

    List<NearDependency> dependencies = new ArrayList<>();
    List<FingerprintCheck> checks = validator.findConflicts(items);
    for (int i = 0; i < checks.size(); i++) {
      if (!checks.get(i).hasOverflowed()) {
        BucketFilter filter = createFilter(checks.get(i));
        double rowCount = sample.estimateBucketRowCounts(filter.key(), List.of(filter), 1)[0];
        if (rowCount <= MAX_CONFLICTING_ROW_SHARE * session.rowCount) {
          dependencies.add(new NearDependency(items.get(i), filter));
          Item item = items.get(i);
          session.log.logDetail(() -> "near dependency %s rows=%.0f".formatted(item, rowCount));
        }
      }
    }
    session.statistics.addCount("near_dependencies", dependencies.size());
    return dependencies;
  }

  private static BucketFilter createFilter(FingerprintCheck check) {
    ShuffleKey key = check.getPlan().key();
    long[] values = check.listConflictingKeys(Integer.MAX_VALUE);
    boolean[] selected =
        new boolean[Math.clamp((long) BUCKETS_PER_VALUE * values.length, 1, MAX_BUCKET_COUNT)];
    for (long value : values) {
      selected[key.getBucket(value, selected.length)] = true;
    }
    return new BucketFilter(key, selected);
  }

  /**
   * Returns the columns that {@code bit} determines in nearly all of the sample, and not in fact.
   */
  private Item inspectColumn(int bit) {
    ColumnSet lhs = state.space.getEmptySet().with(bit);
    ColumnSet open = state.cover.getRhs().minus(state.computeClosure(lhs));
    for (Item decided : state.getDecidedItems()) {
      open = decided.lhs().equals(lhs) ? open.minus(decided.rhs()) : open;
    }

    int[] previousRows = sample.countValues(getColumnIndex(bit)).previousRows();
    ColumnSet rhs = state.space.getEmptySet();
    for (int other : open.without(ItemBlock.KEY_BIT).toArray()) {
      long[] codes = sample.readColumn(getColumnIndex(other));
      if (rarelyDiffers(previousRows, codes, state.space.selectivityBits()[other])
          && measureConflictingShare(previousRows, codes) <= MAX_CONFLICTING_ROW_SHARE) {
        rhs = rhs.with(other);
      }
    }
    return new Item(lhs, rhs);
  }

  private int getColumnIndex(int bit) {
    return state.space.classes().get(bit)[0];
  }

  /** Returns whether rows have the code of their previous row far more often than by chance. */
  private static boolean rarelyDiffers(int[] previousRows, long[] codes, double selectivityBits) {
    int pairCount = 0;
    int differenceCount = 0;
    for (int row = previousRows.length - 1;
        row >= 0 && pairCount < MAX_COMPARED_PAIR_COUNT;
        row--) {
      if (previousRows[row] >= 0) {
        pairCount++;
        differenceCount += codes[row] == codes[previousRows[row]] ? 0 : 1;
      }
    }
    double expectedCount = pairCount * (1 - Math.pow(2, -selectivityBits));
    return differenceCount + 1 <= MAX_RELATIVE_DIFFERENCE_RATE * expectedCount;
  }

  /** Returns the share of the rows whose chain of previous rows has two different codes. */
  private static double measureConflictingShare(int[] previousRows, long[] codes) {
    int[] firstRows = new int[previousRows.length];
    boolean[] conflicting = new boolean[previousRows.length];
    for (int row = 0; row < firstRows.length; row++) {
      firstRows[row] = previousRows[row] < 0 ? row : firstRows[previousRows[row]];
      conflicting[firstRows[row]] |= codes[row] != codes[firstRows[row]];
    }
    return (double) Arrays.stream(firstRows).filter(row -> conflicting[row]).count()
        / firstRows.length;
  }
}
