package dev.keymine.engine.rule.discovery;

import dev.keymine.common.Compute;
import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.lattice.Evidence;
import dev.keymine.lattice.RealRule;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Proposes the rules with one LHS column. Of columns that nearly determine each other, one
 * <em>represents</em> their entity. The others may match it by chance, as an order's total does.
 */
final class SingleColumnSearch {
  /** A row that breaks a dependency differs from both of its partners, and screens are small. */
  static final double MAX_SCREENED_RATE = 0.25;

  /** A column that merges more of the entities of another one is coarser than that. */
  private static final double MAX_COLLISION_SHARE = 0.01;

  /** Fewer entities differ in almost any attribute, as five depots do in their street number. */
  private static final long MIN_LABEL_COUNT = 10;

  /** The labels of a short list are chosen to be distinct, unlike the names of people. */
  private static final long MAX_LABEL_COUNT = 1000;

  /** A dependency is tested among the entities of at most this many other determinants. */
  private static final int MAX_DETERMINANT_COUNT = 8;

  /** The few values of a sparse column differ by chance, whatever their form. */
  private static final long MIN_NULLABLE_KEY_COUNT = 100;

  /** Of the columns on which enough pairs differ for a screen. */
  final RowSignatures signatures;

  private final RuleJudge judge;
  private final RowGroups rows;
  private final Predicate<Proposal> isRefuted;
  private final int shardCount;

  /** By LHS and RHS: -1 unless the dependency is real among rows, and else its collisions. */
  private final int[][] collisionCounts;

  /** By LHS and RHS, the violations of a dependency that is real among rows. */
  private final int[][] violationCounts;

  /** By column, its repeated values, and the rows that repeat one. */
  private final int[] groupCounts;

  private final int[] repeatCounts;
  private final int[] representatives;
  private final LhsScreen.Outcome[] outcomes;

  /** By column, the first one with the same ids. */
  private final int[] firstCopies;

  /** By RHS, the representatives that determine it, from the coarsest to the finest. */
  private final int[][] determinants;

  /** By column; see {@link MinorityScreen#findMinorityRows}. */
  private final int[] @Nullable [] minorityRows;

  /**
   * Finds the dependencies that are real among {@code rows}, and the representatives.
   *
   * @param isRefuted accepts the rules that too many rows of the table are known to violate
   */
  SingleColumnSearch(
      RuleJudge judge,
      RowGroups rows,
      Predicate<Proposal> isRefuted,
      int shardCount,
      Compute compute) {
    this.judge = judge;
    this.rows = rows;
    this.isRefuted = isRefuted;
    this.shardCount = shardCount;
    collisionCounts = new int[judge.columnCount][];
    groupCounts = new int[judge.columnCount];
    repeatCounts = new int[judge.columnCount];
    violationCounts = new int[judge.columnCount][judge.columnCount];
    minorityRows = new int[judge.columnCount][];
    compute.runAll(
        judge.columnCount,
        rhs -> minorityRows[rhs] = MinorityScreen.findMinorityRows(rows, judge.sample.getIds(rhs)));
    int[] variedColumns = IntStream.range(0, judge.columnCount).filter(this::isVaried).toArray();
    signatures = compute.call(() -> new RowSignatures(judge.sample, variedColumns));
    firstCopies = findFirstCopies();
    outcomes = new LhsScreen.Outcome[judge.columnCount];
    var _ =
        compute.runWithStates(
            judge.columnCount, () -> new LhsScreen(judge.sample, signatures), this::testColumn);
    for (int lhs = 0; lhs < judge.columnCount; lhs++) {
      for (int rhs = 0; rhs < judge.columnCount; rhs++) {
        if (determines(rhs, lhs)
            && collisionCounts[lhs][rhs]
                > collisionCounts[rhs][lhs] + MAX_COLLISION_SHARE * groupCounts[lhs]) {
          collisionCounts[lhs][rhs] = -1;
        }
      }
    }
    representatives = chooseRepresentatives();
    determinants = new int[judge.columnCount][];
    Arrays.setAll(determinants, this::listDeterminants);
  }

  /** Returns the outcome of one of {@link #listRepresentatives}. */
  LhsScreen.Outcome getOutcome(int column) {
    return outcomes[column];
  }

  /** Returns the share of the pairs without a NULL that agree on a representative. */
  double computeAgreeRate(int column) {
    RowGroups valueRows =
        judge.getStatistics(column).nullCount() == 0
            ? rows
            : rows.dropNulls(judge.sample.getIds(column));
    return outcomes[column].pairCount() / valueRows.countPairs();
  }

  /** Returns the columns that may occur in a composite LHS. */
  int[] listRepresentatives() {
    return IntStream.range(0, judge.columnCount)
        .filter(column -> representatives[column] == column && groupCounts[column] > 1)
        .toArray();
  }

  /** Returns whether {@code lhs} determines {@code rhs} among rows, if only by chance. */
  boolean determines(int lhs, int rhs) {
    return collisionCounts[lhs][rhs] >= 0;
  }

  boolean isRepresentative(int column) {
    return representatives[column] == column;
  }

  /** Returns the coarsest determinants of {@code rhs} that no column of {@code lhs} determines. */
  int[] listOtherDeterminants(ColumnSet lhs, int rhs) {
    if (determinants[rhs].length == 0) {
      return determinants[rhs];
    }
    int[] lhsColumns = lhs.toArray();
    int[] others = new int[MAX_DETERMINANT_COUNT];
    int count = 0;
    for (int i = 0; i < determinants[rhs].length && count < others.length; i++) {
      int other = determinants[rhs][i];
      boolean isImplied = false;
      for (int column : lhsColumns) {
        isImplied |= column == other || determines(column, other);
      }
      if (!isImplied) {
        others[count++] = other;
      }
    }
    return Arrays.copyOf(others, count);
  }

  private int[] listDeterminants(int rhs) {
    return IntStream.range(0, judge.columnCount)
        .filter(other -> representatives[other] == other && determines(other, rhs))
        .boxed()
        .sorted(Comparator.comparingLong(judge::getValueCount))
        .mapToInt(column -> column)
        .toArray();
  }

  /** A pair differs on a nearly constant column if either of its rows is in the minority. */
  private boolean isVaried(int column) {
    int[] minority = minorityRows[column];
    return minority == null
        || 2 * minority.length >= ExtensionScreen.MIN_SUBSET_RATE * rows.getRowCount();
  }

  /** Adds the keys, and then the dependencies that do not follow from others. */
  void addRules(RuleSet rules, Compute compute) {
    List<Proposal> dependencies = new ArrayList<>();
    for (int column = 0; column < judge.columnCount; column++) {
      addDependencies(column, dependencies);
      Proposal key = proposeIdentifier(column, RealRule.KEY);
      if (judge.isNearlyUnique(column)
          && judge.getRole(column).identifiesValues(judge.getValueCount(column))
          && (judge.getStatistics(column).nullCount() == 0
              || judge.getValueCount(column) >= MIN_NULLABLE_KEY_COUNT)
          && !isRefuted.test(key)) {
        rules.proposals.add(key);
      }
    }
    // A coarse LHS and a fine RHS come first, so that each rule precedes those that it implies.
    int[] dependentCounts =
        IntStream.range(0, judge.columnCount).map(this::countDependents).toArray();
    dependencies.sort(
        Comparator.<Proposal>comparingInt(rule -> dependentCounts[rule.lhs().toArray()[0]])
            .thenComparing(rule -> representatives[rule.rhs()] != rule.rhs())
            .thenComparingInt(rule -> -dependentCounts[rule.rhs()]));
    for (Proposal rule : dependencies) {
      if (!rules.computeClosure(rule.lhs()).contains(rule.rhs())
          && isRealBesideOtherDeterminants(rule, compute)) {
        rules.proposals.add(rule);
      }
    }
  }

  private int countDependents(int column) {
    int count = 0;
    for (int collisionCount : collisionCounts[representatives[column]]) {
      count += collisionCount >= 0 ? 1 : 0;
    }
    return count;
  }

  private void testColumn(LhsScreen screen, int lhs) {
    collisionCounts[lhs] = new int[judge.columnCount];
    Arrays.fill(collisionCounts[lhs], -1);
    if (judge.isNearlyUnique(lhs)) {
      return;
    }
    RowGroups groups = rows.refineGroups(judge.sample.getIds(lhs));
    groupCounts[lhs] = groups.count();
    repeatCounts[lhs] = groups.countRepeats();
    outcomes[lhs] = screen.measureLhs(rows, lhs, Integer.MAX_VALUE);
    float[] rates = outcomes[lhs].differenceRates();
    MinorityScreen minorityScreen = new MinorityScreen(rows, judge.sample.getIds(lhs));
    ColumnSet lhsSet = judge.emptySet.with(lhs);
    // Copies have the same outcome as an RHS, so each takes that of the first.
    for (int rhs = 0; rhs < judge.columnCount; rhs++) {
      int[] minority = minorityRows[rhs];
      if (firstCopies[rhs] < rhs) {
        collisionCounts[lhs][rhs] = collisionCounts[lhs][firstCopies[rhs]];
        violationCounts[lhs][rhs] = violationCounts[lhs][firstCopies[rhs]];
      } else if ((rhs != lhs || hasCopy(lhs))
          && (minority == null
              ? rates[rhs] <= MAX_SCREENED_RATE
              : minorityScreen.mayBeReal(minority))) {
        DependencyTrials trials = judge.createTrials(rows, lhs, groups, rhs);
        if (judge.isRealDependency(new Proposal(lhsSet, rhs), groups, trials, List.of())) {
          collisionCounts[lhs][rhs] = trials.countCollisions().valueCount();
          violationCounts[lhs][rhs] = trials.getViolationCount();
        }
      }
    }
    for (int rhs = 0; rhs < judge.columnCount; rhs++) {
      if (determines(lhs, rhs) && (rhs == lhs || isRefuted.test(new Proposal(lhsSet, rhs)))) {
        collisionCounts[lhs][rhs] = -1;
      }
    }
  }

  private boolean hasCopy(int column) {
    return Arrays.stream(firstCopies).filter(first -> first == column).count() > 1;
  }

  private int[] findFirstCopies() {
    int[] firsts = new int[judge.columnCount];
    for (int column = 0; column < firsts.length; column++) {
      while (!Arrays.equals(judge.sample.getIds(firsts[column]), judge.sample.getIds(column))) {
        firsts[column]++;
      }
    }
    return firsts;
  }

  private int[] chooseRepresentatives() {
    List<Integer> order =
        IntStream.range(0, judge.columnCount)
            .boxed()
            .sorted(
                Comparator.<Integer, Boolean>comparing(judge::isOptional)
                    .thenComparing(judge::getRole)
                    .thenComparingLong(
                        column -> Math.round(judge.getStatistics(column).averageValueBytes())))
            .toList();
    int[] chosen = new int[judge.columnCount];
    Arrays.fill(chosen, -1);
    for (int column : order) {
      if (chosen[column] < 0) {
        chosen[column] = column;
        for (int other = 0; other < chosen.length; other++) {
          if (chosen[other] < 0 && determines(column, other) && determines(other, column)) {
            chosen[other] = column;
          }
        }
      }
    }
    return chosen;
  }

  private void addDependencies(int lhs, List<Proposal> proposals) {
    if (representatives[lhs] != lhs) {
      if (isAlternateIdentifier(lhs, representatives[lhs])) {
        proposals.add(proposeIdentifier(lhs, representatives[lhs]));
      }
      return;
    }
    for (int rhs = 0; rhs < judge.columnCount; rhs++) {
      if (determines(lhs, rhs)) {
        proposals.add(new Proposal(judge.emptySet.with(lhs), rhs));
      }
    }
  }

  /** An alternate identifier needs no such test. */
  private boolean isRealBesideOtherDeterminants(Proposal rule, Compute compute) {
    int lhs = rule.lhs().toArray()[0];
    int[] others = listOtherDeterminants(rule.lhs(), rule.rhs());
    if (representatives[lhs] != lhs || others.length == 0) {
      return true;
    }
    return !approximatesOtherDeterminant(lhs, rule.rhs())
        && compute.call(() -> judge.isRealDependency(rows, rule, judge.listIds(others), List.of()));
  }

  /**
   * A wrong value breaks every dependency of its column, except on a finer entity whose attribute
   * has changed. So if the day of shipping decides a status, the day of receipt merely correlates.
   */
  private boolean approximatesOtherDeterminant(int lhs, int rhs) {
    double rate = (double) violationCounts[lhs][rhs] / repeatCounts[lhs];
    return Arrays.stream(listOtherDeterminants(judge.emptySet.with(lhs), rhs))
        .filter(other -> !determines(other, lhs) && !determines(rhs, other))
        .anyMatch(other ->
            new Evidence(
                    repeatCounts[other],
                    (double) violationCounts[other][rhs] / repeatCounts[other],
                    rate)
                .rejectsChance(Evidence.computeThreshold(judge.columnCount, 1)));
  }

  /** Returns whether it is more than chance that {@code column} differs between the entities. */
  private boolean isAlternateIdentifier(int column, int representative) {
    ColumnRole role = judge.getRole(column);
    long entityCount = judge.getValueCount(representative);
    return role.compareTo(ColumnRole.CODE) <= 0
        || (role == ColumnRole.DENSE && collisionCounts[column][representative] == 0)
        || (collisionCounts[column][representative] == 0
            && entityCount >= MIN_LABEL_COUNT
            && (role == ColumnRole.TOKEN
                || role == judge.getRole(representative)
                || (role == ColumnRole.TEXT && entityCount <= MAX_LABEL_COUNT)));
  }

  /** Numbers or times must collide far less often than random ones of their spacing would. */
  private Proposal proposeIdentifier(int column, int rhs) {
    Proposal rule = new Proposal(judge.emptySet.with(column), rhs);
    if (judge.getRole(column) != ColumnRole.DENSE) {
      return rule;
    }
    ColumnShape shape = judge.getStatistics(column).shape();
    double spacing = shape.estimateSpacing(judge.getValueCount(column));
    if (shape.kind() == ColumnShape.Kind.INTEGER && shape.spacedValueCount() == 0) {
      // The other shards may fill the gaps of a sorted one.
      spacing /= shardCount;
    }
    return new Proposal(
        rule.lhs(),
        rhs,
        Math.min(rule.maxViolationShare(), Evidence.MAX_VIOLATION_RATIO / (2 * spacing)));
  }
}
