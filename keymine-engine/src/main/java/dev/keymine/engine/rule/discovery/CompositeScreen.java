package dev.keymine.engine.rule.discovery;

import dev.keymine.common.Compute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.RealRule;
import dev.keymine.lattice.RealRules;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Screens the left-hand sides level by level, for rules that improve on each of their subsets. */
final class CompositeScreen {
  /** The most left-hand sides of one level: all triples of 85 columns. */
  private static final int MAX_LHS_COUNT = 100_000;

  /** A level of keys alone has at most one LHS for this many values of the table, or this many. */
  private static final int VALUES_PER_KEY_LHS = 256;

  private static final int MIN_KEY_LHS_LIMIT = 8192;

  /** This fraction of the sampled rows has enough pairs for an LHS with few values. */
  private static final int HEAD_DIVISOR = 8;

  /** The most rates of one level, which take 4 bytes each. */
  private static final int MAX_RATE_COUNT = 1 << 22;

  /** Fewer pairs cannot make any rule real. */
  private static final int MIN_PAIR_COUNT = 6;

  /** A candidate has at most this share of the violations that each subset predicts. */
  private static final double MAX_SCREENED_RATIO = 0.4;

  /** A subset that leaves a smaller share of the pairs in conflict needs no further column. */
  private static final double MIN_SUBSET_RATE = 0.03;

  private final RuleJudge judge;
  private final SingleColumnSearch singles;
  private final Compute compute;

  /** From the most to the least selective, so that a prefix has few rows. */
  private final int[] columns;

  private final int[] rhsColumns;
  private final double[] agreeRates;
  private Map<ColumnSet, LhsScreen.Outcome> lastLevel = new LinkedHashMap<>();

  /**
   * A rule to test.
   *
   * @param pairCount the pairs of sampled rows that agree on its LHS
   * @param violationRatio the pairs that violate it, plus one, divided by those that chance
   *     predicts
   */
  record Candidate(Proposal rule, double pairCount, double violationRatio) {}

  private record Screened(
      ColumnSet lhs, LhsScreen.@Nullable Outcome outcome, List<Candidate> candidates) {}

  CompositeScreen(RuleJudge judge, SingleColumnSearch singles, RowGroups rows, Compute compute) {
    this.judge = judge;
    this.singles = singles;
    this.compute = compute;
    rhsColumns =
        IntStream.range(0, judge.columnCount)
            .filter(column -> singles.isRepresentative(column) && judge.getValueCount(column) > 1)
            .toArray();
    int[] candidates = singles.listRepresentatives();
    LhsScreen.Outcome[] outcomes = new LhsScreen.Outcome[judge.columnCount];
    var _ =
        compute.runWithStates(
            candidates.length,
            () -> new LhsScreen(judge.sample),
            (screen, i) ->
                outcomes[candidates[i]] =
                    screen.screenLhs(rows, candidates[i], Integer.MAX_VALUE, rhsColumns));
    agreeRates = new double[judge.columnCount];
    for (int column : candidates) {
      agreeRates[column] =
          outcomes[column].pairCount() / rows.dropNulls(judge.sample.getIds(column)).countPairs();
    }
    columns =
        Arrays.stream(candidates)
            .boxed()
            .sorted(Comparator.comparingDouble(column -> outcomes[column].pairCount()))
            .mapToInt(column -> column)
            .toArray();
    for (int column : columns) {
      lastLevel.put(judge.emptySet.with(column), outcomes[column]);
    }
  }

  /**
   * Returns the candidates of the next level, or null if it has too many left-hand sides.
   *
   * @param isLast whether no further level follows
   */
  @Nullable List<Candidate> screenLevel(
      RowGroups rows, RuleSet rules, boolean includesDependencies, boolean isLast) {
    List<ColumnSet> prefixes = List.copyOf(lastLevel.keySet());
    Map<ColumnSet, ColumnSet> closures = new LinkedHashMap<>();
    prefixes.forEach(prefix -> closures.put(prefix, rules.computeClosure(prefix)));
    List<int[]> extensions = new ArrayList<>();
    long lhsCount = 0;
    int lhsLimit =
        prefixes.isEmpty() || prefixes.getFirst().size() < RealRules.MAX_LEVEL
            ? MAX_LHS_COUNT
            : Math.clamp(
                judge.tableRowCount * judge.columnCount / VALUES_PER_KEY_LHS,
                MIN_KEY_LHS_LIMIT,
                MAX_LHS_COUNT);
    for (ColumnSet prefix : prefixes) {
      extensions.add(listExtensions(prefix, closures));
      lhsCount += extensions.getLast().length;
      if (lhsCount > lhsLimit) {
        return null;
      }
    }
    if (!isLast && lhsCount * judge.columnCount > MAX_RATE_COUNT) {
      return null;
    }
    List<List<Screened>> results = new ArrayList<>();
    prefixes.forEach(_ -> results.add(new ArrayList<>()));
    RowGroups headRows =
        RowGroups.of(Arrays.copyOf(rows.rows(), rows.getRowCount() / HEAD_DIVISOR));
    int[] comparedColumns = includesDependencies ? rhsColumns : new int[0];
    var _ =
        compute.runWithStates(
            prefixes.size(),
            () -> new ExtensionScreen(judge.sample, rows, headRows, comparedColumns),
            (screen, i) -> {
              ColumnSet prefix = prefixes.get(i);
              int[] prefixColumns = Arrays.stream(columns).filter(prefix::contains).toArray();
              for (int column : extensions.get(i)) {
                ColumnSet lhs = prefix.with(column);
                LhsScreen.Outcome outcome = screen.screenLhs(prefixColumns, column);
                results
                    .get(i)
                    .add(
                        new Screened(
                            lhs,
                            !isLast && outcome.pairCount() >= MIN_PAIR_COUNT ? outcome : null,
                            listCandidates(lhs, outcome, rows.getRowCount(), closures)));
              }
            });
    lastLevel = new LinkedHashMap<>();
    List<Candidate> candidates = new ArrayList<>();
    for (Screened screened : results.stream().flatMap(List::stream).toList()) {
      if (screened.outcome != null) {
        lastLevel.put(screened.lhs, screened.outcome);
      }
      candidates.addAll(screened.candidates);
    }
    return candidates;
  }

  /** Returns the later columns with which no column of the LHS follows from the others. */
  private int[] listExtensions(ColumnSet prefix, Map<ColumnSet, ColumnSet> closures) {
    IntStream.Builder extensions = IntStream.builder();
    int[] prefixColumns = prefix.toArray();
    for (int i = columns.length - 1; !prefix.contains(columns[i]); i--) {
      ColumnSet lhs = prefix.with(columns[i]);
      boolean isOpen = !Objects.requireNonNull(closures.get(prefix)).contains(columns[i]);
      for (int j = 0; j < prefixColumns.length && isOpen; j++) {
        ColumnSet closure = closures.get(lhs.without(prefixColumns[j]));
        isOpen = closure != null && !closure.contains(prefixColumns[j]);
      }
      if (isOpen) {
        extensions.add(columns[i]);
      }
    }
    return extensions.build().toArray();
  }

  private List<Candidate> listCandidates(
      ColumnSet lhs, LhsScreen.Outcome outcome, int rowCount, Map<ColumnSet, ColumnSet> closures) {
    List<Candidate> candidates = new ArrayList<>();
    int[] lhsColumns = lhs.toArray();
    List<LhsScreen.Outcome> subsets = new ArrayList<>();
    ColumnSet implied = lhs;
    for (int column : lhsColumns) {
      subsets.add(Objects.requireNonNull(lastLevel.get(lhs.without(column))));
      implied = implied.union(Objects.requireNonNull(closures.get(lhs.without(column))));
    }
    Proposal key = new Proposal(lhs, RealRule.KEY);
    if (outcome.repeatCount() <= key.computeViolationLimit(rowCount)) {
      addCandidate(key, outcome, subsets, candidates);
    }
    for (int i = 0; i < rhsColumns.length && outcome.repeatCount() >= MIN_PAIR_COUNT; i++) {
      int rhs = rhsColumns[i];
      float rate = outcome.differenceRates()[rhs];
      if (rate <= SingleColumnSearch.MAX_SCREENED_RATE
          && !implied.contains(rhs)
          && improvesOnSubsets(rate, subsets, rhs)
          && !followsFromOtherDeterminant(lhs, outcome, rhs)) {
        addCandidate(new Proposal(lhs, rhs), outcome, subsets, candidates);
      }
    }
    return candidates;
  }

  private static boolean improvesOnSubsets(float rate, List<LhsScreen.Outcome> subsets, int rhs) {
    for (LhsScreen.Outcome subset : subsets) {
      float subsetRate = subset.differenceRates()[rhs];
      if (subsetRate < MIN_SUBSET_RATE || rate > MAX_SCREENED_RATIO * subsetRate) {
        return false;
      }
    }
    return true;
  }

  /** Returns whether the pairs that agree on {@code rhs} nearly all belong to one entity. */
  private boolean followsFromOtherDeterminant(ColumnSet lhs, LhsScreen.Outcome outcome, int rhs) {
    float[] rates = outcome.differenceRates();
    for (int other : singles.listOtherDeterminants(lhs, rhs)) {
      if (rates[other] < MIN_SUBSET_RATE || rates[rhs] > MAX_SCREENED_RATIO * rates[other]) {
        return true;
      }
    }
    return false;
  }

  /** Adds {@code rule} if far fewer pairs violate it than if each column were independent. */
  private void addCandidate(
      Proposal rule,
      LhsScreen.Outcome outcome,
      List<LhsScreen.Outcome> subsets,
      List<Candidate> candidates) {
    int[] lhs = rule.lhs().toArray();
    double expectedCount = Double.POSITIVE_INFINITY;
    for (int i = 0; i < lhs.length; i++) {
      expectedCount =
          Math.min(
              expectedCount, countViolatingPairs(subsets.get(i), rule.rhs()) * agreeRates[lhs[i]]);
    }
    double observedCount = countViolatingPairs(outcome, rule.rhs());
    if (expectedCount >= MIN_PAIR_COUNT && observedCount <= MAX_SCREENED_RATIO * expectedCount) {
      candidates.add(new Candidate(rule, outcome.pairCount(), (observedCount + 1) / expectedCount));
    }
  }

  private static double countViolatingPairs(LhsScreen.Outcome outcome, int rhs) {
    return outcome.pairCount() * (rhs == RealRule.KEY ? 1 : outcome.differenceRates()[rhs]);
  }
}
