package dev.keymine.engine.search.ranking;

import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.search.fingerprint.driver.FingerprintValidator;
import dev.keymine.engine.search.state.SearchSpace;
import dev.keymine.engine.search.state.SearchState;
import dev.keymine.engine.shuffle.driver.RowSample;
import dev.keymine.lattice.ChanceModel;
import dev.keymine.lattice.ClassStatistics;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.LhsStatistics;
import dev.keymine.lattice.ProfileResult;
import dev.keymine.storage.spi.ShardLocation;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures every class and some small left-hand sides, for summaries and exports. The figures
 * depend on the rows alone, and not on the codes or on the checks that the search has run.
 */
public final class LhsRanker {
  private static final int MAX_RANKED_COUNT = 4096;

  /** The smallest items, among which the real ones are looked for. */
  public static final int MAX_JUDGED_COUNT = 1 << 14;

  private static final int JUDGED_SLICE_SIZE = 2048;

  /** The most sampled rows that are read to estimate distinct counts, over all left-hand sides. */
  private static final int ESTIMATE_ROW_BUDGET = 1 << 22;

  /** The most rows that a worker sorts for exact counts, which takes it about a CPU second. */
  private static final double COUNT_ROW_BUDGET = 1 << 26;

  /** The same for counts of violations, each of which reads the rows about twice. */
  private static final double REMOVAL_ROW_BUDGET = COUNT_ROW_BUDGET / 2;

  /** Senders merge the rows of an LHS with few values, whose count costs only this share. */
  private static final double MERGED_COST_SHARE = 0.25;

  private static final int MAX_MERGED_VALUE_COUNT = 2048;
  private static final int MAX_COUNTED_COMPOSITE_COUNT = 24;

  private final ClusterSession session;
  private final SearchState state;
  private final RowSample sample;
  private final @Nullable FingerprintValidator narrow;
  private final double rowCountPerWorker;

  /** In rows of one worker. A job of level 1 is run for its columns, and so counts all of them. */
  private double remainingBudget;

  /** The statistics of a {@link ProfileResult}. */
  public record Ranking(List<LhsStatistics> lhsStatistics, List<ClassStatistics> classStatistics) {
    public static final Ranking EMPTY = new Ranking(List.of(), List.of());
  }

  private LhsRanker(
      ClusterSession session,
      SearchState state,
      RowSample sample,
      @Nullable FingerprintValidator narrow) {
    this.session = session;
    this.state = state;
    this.sample = sample;
    this.narrow = narrow;
    long workerCount =
        session.snapshot.shards().stream()
            .flatMap(shard -> shard.locations().stream().limit(1))
            .map(ShardLocation::workerId)
            .distinct()
            .count();
    rowCountPerWorker = (double) session.rowCount / Math.max(1, workerCount);
    remainingBudget = session.options.maxLhs() == 1 ? Double.POSITIVE_INFINITY : COUNT_ROW_BUDGET;
  }

  /** Without {@code narrow}, it uses only the sample and contacts no worker. */
  public static Ranking rankLeftHandSides(
      ClusterSession session,
      SearchState state,
      RowSample sample,
      @Nullable FingerprintValidator narrow,
      List<ItemBlock> blocks) {
    return new LhsRanker(session, state, sample, narrow).measureItems(blocks);
  }

  private Ranking measureItems(List<ItemBlock> blocks) {
    SearchSpace space = state.space;
    List<LhsStatistics> singles =
        estimateCounts(
            Arrays.stream(space.getRepeatingColumns().toArray())
                .mapToObj(bit -> space.getEmptySet().with(bit))
                .toList());
    countExactly(singles, singles.size());
    LhsStatistics[] countsByBit = new LhsStatistics[space.getBitCount()];
    Arrays.setAll(countsByBit, bit -> new LhsStatistics(new int[] {bit}, session.rowCount, true));
    singles.forEach(single -> countsByBit[single.classIndexes()[0]] = single);
    List<ClassStatistics> classes =
        ClassMeasurer.measureClasses(session, space, sample, List.of(countsByBit));

    List<Item> items = chooseSmallItems(blocks, MAX_JUDGED_COUNT);
    int limit = ESTIMATE_ROW_BUDGET / Math.max(1024, sample.getRowCount());
    List<LhsStatistics> composites =
        estimateCounts(chooseComposites(items, new ChanceModel(session.rowCount, classes), limit));
    countExactly(composites, MAX_COUNTED_COMPOSITE_COUNT);
    List<LhsStatistics> ranked = new ArrayList<>(singles);
    ranked.addAll(composites);
    ranked.sort(Comparator.comparingLong(LhsStatistics::distinctCount));
    return new Ranking(
        List.copyOf(ranked.subList(0, Math.min(MAX_RANKED_COUNT, ranked.size()))),
        addRemovalCounts(classes, items));
  }

  private List<ClassStatistics> addRemovalCounts(List<ClassStatistics> classes, List<Item> items) {
    if (narrow == null || session.options.keysOnly()) {
      return classes;
    }
    List<Item> singles = items.stream().filter(item -> item.lhs().size() == 1).toList();
    remainingBudget = Double.isInfinite(remainingBudget) ? remainingBudget : REMOVAL_ROW_BUDGET;
    return RemovalMeasurer.addRemovalCounts(
        session,
        state.space,
        classes,
        (lhs, rhs) ->
            singles.stream().anyMatch(item -> item.lhs().contains(lhs) && item.rhs().contains(rhs)),
        this::reserveBudget);
  }

  /** Estimates left-hand sides that are not keys, and so have at least one redundant row. */
  private List<LhsStatistics> estimateCounts(List<ColumnSet> lhsList) {
    LhsStatistics[] estimates = new LhsStatistics[lhsList.size()];
    session.compute.runAll(
        estimates.length,
        i -> {
          double estimate =
              sample
                  .countValues(getColumns(lhsList.get(i)))
                  .estimateDistinctCount(session.rowCount);
          estimates[i] =
              new LhsStatistics(
                  lhsList.get(i).toArray(),
                  Math.min(Math.round(estimate), session.rowCount - 1),
                  false);
        });
    return Arrays.asList(estimates);
  }

  /** Replaces estimates among the first {@code limit} by counts, the cheapest first. */
  private void countExactly(List<LhsStatistics> estimates, int limit) {
    FingerprintValidator validator = narrow;
    if (validator == null) {
      return;
    }
    List<Integer> indexes =
        new ArrayList<>(IntStream.range(0, Math.min(limit, estimates.size())).boxed().toList());
    indexes.sort(Comparator.comparingLong(i -> estimates.get(i).distinctCount()));
    Map<Integer, ColumnSet> counted = new LinkedHashMap<>();
    for (int i : indexes) {
      ColumnSet lhs = state.space.getEmptySet().with(estimates.get(i).classIndexes());
      if (Arrays.stream(session.table.getCodeBits(getColumns(lhs))).sum() <= Long.SIZE
          && (isDeterminant(lhs) || reserveBudget(estimates.get(i).distinctCount()))) {
        counted.put(i, lhs);
      }
    }
    List<ColumnSet> uncounted = counted.values().stream().filter(lhs -> !isCounted(lhs)).toList();
    validator.getEvidence().prepareSummaries(uncounted);
    // A trivial dependency holds, and its check counts the values of the LHS.
    validator.countDistinctValues(
        uncounted.stream()
            .map(lhs ->
                validator.createCheck(
                    new Item(lhs, state.space.getEmptySet().with(lhs.toArray()[0])),
                    /* tentative= */ false))
            .toList());
    counted.forEach(
        (i, lhs) -> estimates.set(i, Objects.requireNonNull(state.getLhsStatistics().get(lhs))));
  }

  /** Returns whether the budget covers a count of an LHS with {@code distinctCount} values. */
  private boolean reserveBudget(long distinctCount) {
    double cost =
        rowCountPerWorker * (distinctCount <= MAX_MERGED_VALUE_COUNT ? MERGED_COST_SHARE : 1);
    if (cost > remainingBudget) {
      return false;
    }
    remainingBudget -= cost;
    return true;
  }

  /** Returns whether one column determines another. Nearly every search has counted those. */
  private boolean isDeterminant(ColumnSet lhs) {
    return lhs.size() == 1
        && (state.space.classes().get(lhs.toArray()[0]).length > 1
            || (!session.options.keysOnly() && state.computeClosure(lhs).size() > 1));
  }

  private boolean isCounted(ColumnSet lhs) {
    LhsStatistics known = state.getLhsStatistics().get(lhs);
    return known != null && known.exact();
  }

  private int[] getColumns(ColumnSet lhs) {
    return state.space.getRepresentatives(lhs, session.table.getEncoding());
  }

  /**
   * Returns up to {@code limit} composite non-key left-hand sides: the real ones, and then the
   * accidental ones, each by size and by how often their columns would collide.
   */
  private List<ColumnSet> chooseComposites(List<Item> items, ChanceModel model, int limit) {
    record Ranked(int[] lhs, boolean accidental, double collisionCount) {}
    Comparator<Ranked> order =
        Comparator.comparing(Ranked::accidental)
            .thenComparingInt(ranked -> ranked.lhs.length)
            .thenComparingDouble(ranked -> -ranked.collisionCount)
            .thenComparing(Ranked::lhs, Arrays::compare);
    List<Item> composites = items.stream().filter(item -> item.lhs().size() > 1).toList();
    Ranked[] judged = new Ranked[composites.size()];
    session.compute.runSlices(
        judged.length,
        JUDGED_SLICE_SIZE,
        (start, end) -> {
          for (int i = start; i < end; i++) {
            int[] lhs = composites.get(i).lhs().toArray();
            boolean accidental = true;
            for (int rhs : composites.get(i).rhs().toArray()) {
              accidental =
                  accidental && model.isAccidental(lhs, rhs, model.estimateViolations(lhs, rhs));
            }
            judged[i] = new Ranked(lhs, accidental, model.estimateCollisions(lhs));
          }
        });
    return Arrays.stream(judged)
        .sorted(order)
        .limit(limit)
        .map(ranked -> state.space.getEmptySet().with(ranked.lhs))
        .toList();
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
