package dev.keymine.engine.discovery;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/**
 * Finds the non-key left-hand sides with the fewest distinct values, for the summary. The outcome
 * depends on the snapshot alone, and not on the checks that the search happened to run.
 */
final class LhsRanker {
  private static final int MAX_RANKED_COUNT = 4096;

  /** The most sampled rows that are read to estimate distinct counts, over all left-hand sides. */
  private static final int ESTIMATE_ROW_BUDGET = 1 << 21;

  /** Bounds the rows that are shuffled to replace estimates by exact counts. */
  private static final long COUNT_ROW_BUDGET = 1 << 22;

  private static final int MAX_COUNTED_LHS_COUNT = 24;

  private LhsRanker() {}

  static List<LhsStatistics> rankLeftHandSides(
      ClusterSession session,
      SearchState state,
      RowSample sample,
      FingerprintValidator narrow,
      List<ItemBlock> blocks) {
    countDeterminants(session, state, narrow);
    List<Item> items =
        chooseSmallItems(
            blocks,
            Math.max(
                state.space.getBitCount(),
                ESTIMATE_ROW_BUDGET / Math.max(1024, sample.getRowCount())));
    long[] estimates = new long[items.size()];
    int taskCount = session.compute.getThreadCount();
    session.compute.runAll(
        taskCount,
        task -> {
          for (int i = task; i < estimates.length; i += taskCount) {
            estimates[i] = estimateDistinctCount(session, state, sample, items.get(i).lhs());
          }
        });
    Map<ColumnSet, Item> itemsByLhs = new LinkedHashMap<>();
    for (int i = 0; i < estimates.length; i++) {
      ColumnSet lhs = items.get(i).lhs();
      if (!state.getLhsStatistics().containsKey(lhs)) {
        recordEstimate(session, state, lhs, estimates[i]);
      }
      itemsByLhs.put(lhs, items.get(i));
    }
    List<Check> checks = new ArrayList<>();
    long checkLimit = Math.min(MAX_COUNTED_LHS_COUNT, COUNT_ROW_BUDGET / session.rowCount);
    for (LhsStatistics statistics : listRanked(state, itemsByLhs.keySet())) {
      Item item =
          Objects.requireNonNull(
              itemsByLhs.get(state.space.getEmptySet().with(statistics.classIndexes())));
      if (!statistics.exact() && checks.size() < checkLimit) {
        checks.add(
            narrow.createCheck(
                new Item(item.lhs(), state.space.getEmptySet().with(item.rhs().toArray()[0])),
                /* tentative= */ false));
      }
    }
    narrow.countDistinctValues(checks);
    Set<ColumnSet> lhsSet = new HashSet<>(itemsByLhs.keySet());
    for (int bit = 1; bit < state.space.getBitCount(); bit++) {
      ColumnSet lhs = state.space.getEmptySet().with(bit);
      if (!state.space.uniqueColumns().contains(bit)
          && lhsSet.add(lhs)
          && !state.getLhsStatistics().containsKey(lhs)) {
        recordEstimate(session, state, lhs, estimateDistinctCount(session, state, sample, lhs));
      }
    }
    return listRanked(state, lhsSet);
  }

  /**
   * Leaves exact counts for the columns that determine another, and no other statistics. Nearly
   * every search has counted those.
   */
  private static void countDeterminants(
      ClusterSession session, SearchState state, FingerprintValidator narrow) {
    Set<ColumnSet> determinants = new LinkedHashSet<>();
    for (int bit :
        state.universe.without(ItemBlock.KEY_BIT).minus(state.space.uniqueColumns()).toArray()) {
      ColumnSet lhs = state.space.getEmptySet().with(bit);
      if (state.space.classes().get(bit).length > 1
          || (!session.options.keysOnly() && state.computeClosure(lhs).size() > 1)) {
        determinants.add(lhs);
      }
    }
    state.retainLhsStatistics(determinants);
    determinants.removeAll(state.getLhsStatistics().keySet());
    narrow.countDistinctValues(
        determinants.stream()
            .map(lhs -> narrow.createCheck(new Item(lhs, lhs), /* tentative= */ false))
            .toList());
  }

  private static long estimateDistinctCount(
      ClusterSession session, SearchState state, RowSample sample, ColumnSet lhs) {
    return Math.round(
        sample
            .countValues(state.space.getRepresentatives(lhs, session.table.getEncoding()))
            .estimateDistinctCount(session.rowCount));
  }

  private static void recordEstimate(
      ClusterSession session, SearchState state, ColumnSet lhs, long estimate) {
    // The LHS is not a key, so at least one row is redundant.
    state.recordDistinctCount(lhs, Math.min(estimate, session.rowCount - 1), false);
  }

  private static List<LhsStatistics> listRanked(SearchState state, Set<ColumnSet> lhsSet) {
    List<LhsStatistics> ranked = new ArrayList<>();
    state
        .getLhsStatistics()
        .forEach((lhs, statistics) -> {
          if (lhsSet.contains(lhs)) {
            ranked.add(statistics);
          }
        });
    ranked.sort((a, b) -> Arrays.compare(a.classIndexes(), b.classIndexes()));
    ranked.sort((a, b) -> Long.compare(a.distinctCount(), b.distinctCount()));
    return List.copyOf(ranked.subList(0, Math.min(MAX_RANKED_COUNT, ranked.size())));
  }

  /**
   * Returns up to {@code limit} non-key items, smallest first: large ones are nearly all
   * accidental.
   */
  private static List<Item> chooseSmallItems(List<ItemBlock> blocks, int limit) {
    TreeSet<Item> items =
        new TreeSet<>((a, b) ->
            a.lhs().size() == b.lhs().size()
                ? Arrays.compare(a.lhs().words(), b.lhs().words())
                : a.lhs().size() - b.lhs().size());
    int maxSize = Integer.MAX_VALUE;
    for (ItemBlock block : blocks) {
      for (int i = 0; i < block.size(); i++) {
        int size = 0;
        for (long[] words : block.lhs()) {
          size += Long.bitCount(words[i]);
        }
        if ((block.rhs()[0][i] & 1L << ItemBlock.KEY_BIT) == 0
            && size <= maxSize
            && items.add(Item.read(block, i))
            && items.size() > limit) {
          maxSize = items.removeLast().lhs().size();
        }
      }
    }
    return List.copyOf(items);
  }
}
