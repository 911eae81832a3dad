package dev.keymine.engine.rule.discovery;

import dev.keymine.common.Compute;
import dev.keymine.engine.rule.discovery.ExtensionScreen.Candidate;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Evidence;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Lists the composite left-hand sides level by level, and screens the rules that could improve on
 * each of their subsets. An LHS is an ascending array of <em>ranks</em>, which index {@link
 * #columns}.
 */
final class CompositeScreen {
  /** The most left-hand sides of a level with dependencies: all triples of 85 columns. */
  private static final int MAX_LHS_COUNT = 100_000;

  /** The most rates of all pairs of columns, which take 4 bytes each. */
  private static final int MAX_RATE_COUNT = 1 << 22;

  /**
   * A level of keys alone reads one sampled row for each value of the table, within these limits.
   */
  private static final long MIN_KEY_LEVEL_COST = 1 << 22;

  private static final long MAX_KEY_LEVEL_COST = 1 << 28;

  /** A false key costs this many rows, and the share of all that has this many of its pairs. */
  private static final int MIN_KEY_COST = 256;

  private static final int REFUTING_PAIR_COUNT = 32;
  private static final int PREFIX_COST = 32;

  /**
   * The value counts of a key's columns, which are estimates, multiply to this share of its rows.
   */
  private static final double MIN_CAPACITY_SHARE = 0.5;

  private static final int PAIR_REPEAT_LIMIT = 1024;

  private final RuleJudge judge;
  private final SingleColumnSearch singles;
  private final Compute compute;

  /** From the most to the least selective, so that a prefix has few rows. */
  private final int[] columns;

  private final int[] rhsColumns;
  private final RhsWitnesses witnesses;

  /** By rank, the share of the pairs without a NULL that agree. */
  private final double[] agreeRates;

  /** By rank, the column's values, divided by its share of the rows without a NULL. */
  private final double[] capacities;

  /** By rank, the highest capacity of a later one. */
  private final double[] laterCapacities;

  private final Subset[] singleSubsets;

  /** By the lower and the higher rank; null if no larger LHS contains the two. */
  private final @Nullable Subset[][] pairSubsets;

  private boolean hasMeasuredPairs;
  private boolean hasOmittedKeys;

  /** One or two columns, and what they are known to determine. */
  private record Subset(LhsScreen.Outcome outcome, ColumnSet closure) {}

  private interface LhsVisitor {
    /** {@code pairCount} estimates the pairs that agree. Returns whether to continue. */
    boolean visitLhs(int[] ranks, double pairCount, boolean mayBeKey);

    /**
     * Is called for each set on the way, also if it leads to no LHS. Returns whether to continue.
     */
    default boolean visitPrefix() {
      return true;
    }
  }

  /** Adds up the cost of a level of keys, and stops at its budget. */
  private static final class KeyCost implements LhsVisitor {
    private final int rowCount;
    private double remainingBudget;

    KeyCost(int rowCount, long budget) {
      this.rowCount = rowCount;
      remainingBudget = (double) budget;
    }

    @Override
    public boolean visitLhs(int[] ranks, double pairCount, boolean mayBeKey) {
      remainingBudget -= MIN_KEY_COST + rowCount * Math.min(1, REFUTING_PAIR_COUNT / pairCount);
      return remainingBudget >= 0;
    }

    @Override
    public boolean visitPrefix() {
      remainingBudget -= PREFIX_COST;
      return remainingBudget >= 0;
    }
  }

  /**
   * The left-hand sides of one size.
   *
   * @param minPairCount those with fewer pairs by estimate are omitted
   */
  private record Level(int size, boolean hasDependencies, double minPairCount) {}

  CompositeScreen(
      RuleJudge judge, SingleColumnSearch singles, RowGroups rows, RuleSet rules, Compute compute) {
    this.judge = judge;
    this.singles = singles;
    this.compute = compute;
    rhsColumns =
        IntStream.range(0, judge.columnCount)
            .filter(column ->
                singles.isRepresentative(column)
                    && singles.signatures.getLane(column) >= 0
                    && judge.getValueCount(column) > 1)
            .toArray();
    columns =
        Arrays.stream(singles.listRepresentatives())
            .boxed()
            .sorted(Comparator.comparingDouble(column -> singles.getOutcome(column).pairCount()))
            .mapToInt(column -> column)
            .toArray();
    witnesses = compute.call(() -> new RhsWitnesses(judge.sample, rows, columns, rhsColumns));
    agreeRates = new double[columns.length];
    capacities = new double[columns.length];
    singleSubsets = new Subset[columns.length];
    for (int rank = 0; rank < columns.length; rank++) {
      int column = columns[rank];
      agreeRates[rank] = singles.computeAgreeRate(column);
      capacities[rank] =
          (double) judge.getValueCount(column)
              * judge.tableRowCount
              / judge.countNonNullRows(column);
      singleSubsets[rank] =
          new Subset(singles.getOutcome(column), rules.computeClosure(judge.emptySet.with(column)));
    }
    laterCapacities = new double[columns.length];
    for (int rank = columns.length - 2; rank >= 0; rank--) {
      laterCapacities[rank] = Math.max(capacities[rank + 1], laterCapacities[rank + 1]);
    }
    pairSubsets = new Subset[columns.length][columns.length];
  }

  /**
   * Returns the candidates with {@code lhsSize} columns, or null if there are too many left-hand
   * sides. The sizes must be 2, 3 and so on, and one that returned null may be repeated.
   */
  @Nullable List<Candidate> screenLevel(
      int lhsSize, RowGroups rows, RuleSet rules, boolean includesDependencies) {
    if (lhsSize == RealRules.MAX_LEVEL && !measurePairs(rows, rules)) {
      return null;
    }
    Level level =
        lhsSize <= RealRules.MAX_LEVEL
            ? planLevel(lhsSize, includesDependencies && rhsColumns.length > 0)
            : planKeyLevel(lhsSize, rows.getRowCount());
    return level == null
        ? null
        : screenLevel(level, rows, Evidence.computeThreshold(judge.columnCount, lhsSize) / 2);
  }

  /**
   * Returns the keys of a screened size up to {@link RealRules#MAX_LEVEL} that the sample does not
   * refute, even if it has too few pairs to confirm them.
   */
  List<Candidate> screenUndecidedKeys(int size, RowGroups rows) {
    Level level = new Level(size, false, 0);
    return fitsLimit(level) ? screenLevel(level, rows, 0) : List.of();
  }

  private List<Candidate> screenLevel(Level level, RowGroups rows, double minSurprise) {
    List<List<Candidate>> candidates = new ArrayList<>();
    Arrays.stream(columns).forEach(_ -> candidates.add(new ArrayList<>()));
    var _ =
        compute.runWithStates(
            columns.length,
            () -> new ExtensionScreen(judge, singles, rows.getRowCount(), minSurprise),
            (screen, rank) -> screenColumn(level, rank, rows, screen, candidates.get(rank)));
    return candidates.stream().flatMap(List::stream).toList();
  }

  /** Returns whether a level of keys alone has exceeded its budget. */
  boolean hasOmittedKeys() {
    return hasOmittedKeys;
  }

  /** Fills {@link #pairSubsets}, unless their rates take too much memory. */
  private boolean measurePairs(RowGroups rows, RuleSet rules) {
    if (hasMeasuredPairs) {
      return true;
    }
    long[] rateCount = {0};
    Level pairs = new Level(2, rhsColumns.length > 0, 0);
    if (!visitLevel(pairs, (_, _, _) -> (rateCount[0] += judge.columnCount) <= MAX_RATE_COUNT)) {
      return false;
    }
    var _ =
        compute.runWithStates(
            columns.length,
            () -> new LhsScreen(judge.sample, singles.signatures),
            (screen, rank) -> measurePairs(screen, rank, rows, rules));
    hasMeasuredPairs = true;
    return true;
  }

  private void measurePairs(LhsScreen screen, int firstRank, RowGroups rows, RuleSet rules) {
    RowGroups groups = rows.refineGroups(judge.sample.getIds(columns[firstRank]));
    for (int rank = firstRank + 1; rank < columns.length; rank++) {
      if (areIndependent(firstRank, rank)) {
        LhsScreen.Outcome outcome = screen.measureLhs(groups, columns[rank], PAIR_REPEAT_LIMIT);
        if (outcome.pairCount() >= ExtensionScreen.MIN_PAIR_COUNT) {
          ColumnSet lhs = judge.emptySet.with(columns[firstRank]).with(columns[rank]);
          pairSubsets[firstRank][rank] = new Subset(outcome, rules.computeClosure(lhs));
        }
      }
    }
  }

  private @Nullable Level planLevel(int size, boolean hasDependencies) {
    Level level = new Level(size, hasDependencies, ExtensionScreen.MIN_PAIR_COUNT);
    return fitsLimit(level) ? level : null;
  }

  private boolean fitsLimit(Level level) {
    int[] lhsCount = {0};
    return visitLevel(level, (_, _, _) -> ++lhsCount[0] <= MAX_LHS_COUNT);
  }

  /** Omits the keys with the fewest pairs, which cost the most, until the others fit the budget. */
  private @Nullable Level planKeyLevel(int size, int rowCount) {
    long budget =
        Math.clamp(judge.tableRowCount * judge.columnCount, MIN_KEY_LEVEL_COST, MAX_KEY_LEVEL_COST);
    double minPairCount = Evidence.computeThreshold(judge.columnCount, size);
    do {
      Level level = new Level(size, false, minPairCount);
      if (visitLevel(level, new KeyCost(rowCount, budget))) {
        return level;
      }
      hasOmittedKeys = true;
      minPairCount *= 3;
    } while (minPairCount < rowCount);
    return null;
  }

  private boolean visitLevel(Level level, LhsVisitor visitor) {
    return compute.call(() ->
        IntStream.range(0, columns.length).allMatch(rank -> visitColumn(level, rank, visitor)));
  }

  /** Visits the left-hand sides that start with {@code rank}, until the visitor stops. */
  private boolean visitColumn(Level level, int rank, LhsVisitor visitor) {
    int[] ranks = new int[level.size];
    ranks[0] = rank;
    return visitExtensions(
        level, ranks, 1, singleSubsets[rank].outcome.pairCount(), capacities[rank], visitor);
  }

  /** The first {@code size} of {@code ranks} have {@code pairCount} and {@code capacity}. */
  private boolean visitExtensions(
      Level level, int[] ranks, int size, double pairCount, double capacity, LhsVisitor visitor) {
    if (!visitor.visitPrefix()) {
      return false;
    }
    boolean mayBeKey =
        capacity * Math.pow(laterCapacities[ranks[size - 1]], level.size - size)
            >= MIN_CAPACITY_SHARE * judge.tableRowCount;
    if (pairCount < level.minPairCount || !(mayBeKey || level.hasDependencies)) {
      return true;
    }
    if (size == level.size) {
      return visitor.visitLhs(ranks, pairCount, mayBeKey);
    }
    for (int rank = ranks[size - 1] + 1; rank < columns.length; rank++) {
      ranks[size] = rank;
      if (level.size == 2 ? areIndependent(ranks[0], rank) : isOpen(ranks, size)) {
        double nextPairCount =
            size == 1 && level.size > 2
                ? getPair(ranks[0], rank).outcome.pairCount()
                : pairCount * agreeRates[rank];
        if (!visitExtensions(
            level, ranks, size + 1, nextPairCount, capacity * capacities[rank], visitor)) {
          return false;
        }
      }
    }
    return true;
  }

  private boolean areIndependent(int firstRank, int secondRank) {
    return !singleSubsets[firstRank].closure.contains(columns[secondRank])
        && !singleSubsets[secondRank].closure.contains(columns[firstRank]);
  }

  /** Returns whether no column follows from two others, in any triple with {@code ranks[last]}. */
  private boolean isOpen(int[] ranks, int last) {
    int third = ranks[last];
    for (int i = 0; i < last; i++) {
      int second = ranks[i];
      if (pairSubsets[second][third] == null) {
        return false;
      }
      for (int j = 0; j < i; j++) {
        int first = ranks[j];
        if (getPair(first, second).closure.contains(columns[third])
            || getPair(first, third).closure.contains(columns[second])
            || getPair(second, third).closure.contains(columns[first])) {
          return false;
        }
      }
    }
    return true;
  }

  private Subset getPair(int firstRank, int secondRank) {
    return Objects.requireNonNull(pairSubsets[firstRank][secondRank]);
  }

  private void screenColumn(
      Level level, int rank, RowGroups rows, ExtensionScreen screen, List<Candidate> candidates) {
    if (visitColumn(level, rank, (_, _, _) -> false)) {
      return;
    }
    screen.startColumn(rows.refineGroups(judge.sample.getIds(columns[rank])));
    visitColumn(
        level,
        rank,
        (ranks, _, mayBeKey) -> {
          screenLhs(ranks, mayBeKey, level, screen, candidates);
          return true;
        });
  }

  private void screenLhs(
      int[] ranks,
      boolean mayBeKey,
      Level level,
      ExtensionScreen screen,
      List<Candidate> candidates) {
    int last = ranks.length - 1;
    int[] lhs = new int[ranks.length];
    for (int i = 0; i < lhs.length; i++) {
      lhs[i] = columns[ranks[i]];
    }
    if (ranks.length > RealRules.MAX_LEVEL) {
      screen.addRule(RealRule.KEY, agreeRates[ranks[last]], 1);
    } else {
      Subset[] subsets = listSubsets(ranks);
      // By subset, the pairs that would agree on the LHS if the other column were independent.
      double[] pairCounts = new double[subsets.length];
      double minPairCount = Double.POSITIVE_INFINITY;
      for (int i = 0; i < subsets.length; i++) {
        pairCounts[i] = subsets[i].outcome.pairCount() * agreeRates[ranks[i]];
        minPairCount = Math.min(minPairCount, pairCounts[i]);
      }
      if (mayBeKey && minPairCount >= level.minPairCount) {
        screen.addRule(RealRule.KEY, minPairCount / subsets[last].outcome.pairCount(), 1);
      }
      for (int i = 0; i < rhsColumns.length && level.hasDependencies; i++) {
        if (!hasWitnesses(lhs, rhsColumns[i], agreeRates[ranks[last]])) {
          addDependency(rhsColumns[i], subsets, pairCounts, screen);
        }
      }
    }
    screen.screenLhs(
        judge.emptySet.with(lhs), Arrays.copyOfRange(lhs, 1, last), lhs[last], candidates);
  }

  /** Element {@code i} lacks {@code ranks[i]}. */
  private Subset[] listSubsets(int[] ranks) {
    return ranks.length == 2
        ? new Subset[] {singleSubsets[ranks[1]], singleSubsets[ranks[0]]}
        : new Subset[] {
          getPair(ranks[1], ranks[2]), getPair(ranks[0], ranks[2]), getPair(ranks[0], ranks[1])
        };
  }

  private boolean hasWitnesses(int[] lhs, int rhs, double lastAgreeRate) {
    long prefixMask = -1;
    for (int i = 0; i < lhs.length - 1; i++) {
      prefixMask &= witnesses.getAgreementMask(lhs[i], rhs);
    }
    return ExtensionScreen.exceedsLimit(
        Long.bitCount(prefixMask & witnesses.getAgreementMask(lhs[lhs.length - 1], rhs)),
        Long.bitCount(prefixMask) * lastAgreeRate);
  }

  /** Adds the dependency if each of {@code subsets} leaves enough violations to be refuted. */
  private static void addDependency(
      int rhs, Subset[] subsets, double[] pairCounts, ExtensionScreen screen) {
    double minRate = 1;
    double expectedCount = Double.POSITIVE_INFINITY;
    for (int i = 0; i < subsets.length; i++) {
      double rate = subsets[i].outcome.differenceRates()[rhs];
      if (rate < ExtensionScreen.MIN_SUBSET_RATE || subsets[i].closure.contains(rhs)) {
        return;
      }
      minRate = rate < minRate ? rate : minRate;
      expectedCount = Math.min(expectedCount, rate * pairCounts[i]);
    }
    if (expectedCount >= ExtensionScreen.MIN_PAIR_COUNT) {
      screen.addRule(rhs, expectedCount / subsets[subsets.length - 1].outcome.pairCount(), minRate);
    }
  }
}
