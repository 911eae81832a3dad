package dev.keymine.engine.rule.discovery;

import dev.keymine.lattice.ColumnRole;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ColumnStatistics;
import dev.keymine.lattice.Evidence;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/** Tests rules on a sample. All columns are indexes of {@link GroupSample#columns}. Thread-safe. */
final class RuleJudge {
  /** A column with this many values for each row says too little about the others. */
  private static final double MIN_UNIQUE_SHARE = 0.95;

  /** Entities that violate a rule at this share of the rate of chance contradict it. */
  private static final double MIN_CONTRADICTING_RATIO = 0.4;

  /**
   * The most rows in groups that are split into large parts. A few are changed attributes. More
   * show an LHS that only nearly matches the true one, as the distance of a flight does its route.
   */
  private static final double MAX_COLLIDING_SHARE = 0.01;

  final GroupSample sample;
  final long tableRowCount;
  final int columnCount;
  final ColumnSet emptySet;
  private final List<ColumnStatistics> statistics;
  private final boolean nullsDistinct;

  /** {@code statistics} is by table index. */
  RuleJudge(
      GroupSample sample,
      List<ColumnStatistics> statistics,
      long tableRowCount,
      boolean nullsDistinct) {
    this.sample = sample;
    this.statistics = statistics;
    this.tableRowCount = tableRowCount;
    this.nullsDistinct = nullsDistinct;
    columnCount = sample.columns().size();
    emptySet = ColumnSet.empty(columnCount);
  }

  ColumnStatistics getStatistics(int column) {
    return statistics.get(sample.columns().get(column).tableIndex());
  }

  long getValueCount(int column) {
    return sample.columns().get(column).valueCount();
  }

  ColumnRole getRole(int column) {
    return ColumnRole.classifyColumn(getStatistics(column), getValueCount(column));
  }

  long countNonNullRows(int column) {
    return tableRowCount - getStatistics(column).nullCount();
  }

  boolean isNearlyUnique(int column) {
    return getValueCount(column) > 0
        && getValueCount(column) >= MIN_UNIQUE_SHARE * countNonNullRows(column) - 1
        && getValueCount(column) > countNonNullRows(column) / 2;
  }

  boolean isOptional(int column) {
    return getStatistics(column).isOptional(tableRowCount);
  }

  /** Returns the sampled rows without duplicates, which would confirm every dependency. */
  RowGroups listDistinctRows() {
    RowGroups rows = RowGroups.of(IntStream.range(0, sample.rowCount()).toArray());
    RowGroups equalRows = rows;
    for (int column = 0; column < columnCount; column++) {
      if (isNearlyUnique(column)) {
        rows = rows.dropRepeats(numberDuplicates(rows, sample.getIds(column)));
      } else if (getStatistics(column).nullCount() == 0) {
        equalRows = equalRows.refineGroups(sample.getIds(column));
      }
    }
    // Many equal rows are no duplicates, but the facts of a narrow table.
    return equalRows.countRepeats() > Proposal.MAX_KEY_VIOLATION_SHARE * sample.rowCount()
        ? rows
        : rows.dropRepeats(equalRows.numberGroups(sample.rowCount()));
  }

  /** Returns {@code ids} for the rows that also agree on most other columns, and else NULL. */
  private int[] numberDuplicates(RowGroups rows, int[] ids) {
    RowGroups groups = rows.refineGroups(ids);
    int[] duplicateIds = new int[ids.length];
    for (int group = 0; group < groups.count(); group++) {
      int firstRow = groups.rows()[groups.starts()[group]];
      for (int i = groups.starts()[group]; i < groups.starts()[group + 1]; i++) {
        int row = groups.rows()[i];
        long equalCount =
            sample.columns().stream()
                .filter(column -> column.ids()[row] == column.ids()[firstRow])
                .count();
        duplicateIds[row] = 2 * equalCount > columnCount ? ids[row] : GroupSample.NULL_ID;
      }
    }
    return duplicateIds;
  }

  RowGroups groupRows(RowGroups rows, ColumnSet columns) {
    RowGroups groups = rows;
    for (int column : sortBySelectivity(columns)) {
      groups = groups.refineGroups(sample.getIds(column));
    }
    return groups;
  }

  DependencyTrials createTrials(RowGroups context, int column, RowGroups groups, int rhs) {
    return new DependencyTrials(
        context, sample.getIds(column), groups, sample.getIds(rhs), nullsDistinct);
  }

  /**
   * Returns whether few rows violate a dependency, and each column of its LHS removes most of the
   * violations of the others, also among the entities of each other determinant.
   *
   * @param determinantIds for each other determinant of the RHS, its ids by row
   * @param finerIds of entities that have a column of the LHS as an attribute. Those that share it
   *     may be too few to confirm the rule, but they must not contradict it.
   */
  boolean isRealDependency(
      RowGroups rows, Proposal rule, List<int[]> determinantIds, List<int[]> finerIds) {
    // The least selective column has the smallest context, and most often adds nothing to it.
    for (int column : sortBySelectivity(rule.lhs()).reversed()) {
      RowGroups context = groupRows(rows, rule.lhs().without(column));
      RowGroups groups = context.refineGroups(sample.getIds(column));
      DependencyTrials trials = createTrials(context, column, groups, rule.rhs());
      if (!isRealDependency(rule, groups, trials, determinantIds)
          || finerIds.stream().map(trials::measureEvidence).anyMatch(RuleJudge::contradictsRule)) {
        return false;
      }
    }
    return true;
  }

  /** What a time or a measure determines is computed from it, and is no attribute that changes. */
  private double getMaxCollidingShare(Proposal rule) {
    return Arrays.stream(rule.lhs().toArray())
            .allMatch(column -> getStatistics(column).shape().isQuantity())
        ? MAX_COLLIDING_SHARE / 10
        : MAX_COLLIDING_SHARE;
  }

  private static boolean contradictsRule(Evidence evidence) {
    return evidence.observedRate() > MIN_CONTRADICTING_RATIO * evidence.expectedRate();
  }

  /** The same for one column of the LHS, whose rows are {@code groups}. */
  boolean isRealDependency(
      Proposal rule, RowGroups groups, DependencyTrials trials, List<int[]> determinantIds) {
    double threshold = Evidence.computeThreshold(columnCount, rule.lhs().size());
    return trials.getViolationCount() <= rule.computeViolationLimit(groups.getRowCount())
        && trials.measureEvidence(null).rejectsChance(threshold)
        && trials.countCollisions().rowCount()
            <= Proposal.addVariation(getMaxCollidingShare(rule) * groups.getRowCount())
        && determinantIds.stream()
            .allMatch(ids -> trials.measureEvidence(ids).rejectsChance(threshold));
  }

  /**
   * Returns whether each column of a composite key separates far more of the pairs that agree on
   * the others than it would if it were independent of them.
   *
   * @param realKeys pairs that one of these forces to differ are no evidence
   */
  boolean isRealKey(RowGroups rows, ColumnSet key, List<ColumnSet> realKeys, RuleSet rules) {
    RowGroups keyRows = dropNulls(rows, key);
    double allPairCount = keyRows.countPairs();
    double collisionCount = groupRows(keyRows, key).countPairs();
    double threshold = Evidence.computeThreshold(columnCount, key.size());
    for (int column : key.toArray()) {
      RowGroups context = groupRows(keyRows, key.without(column));
      ColumnSet determined = rules.computeClosure(emptySet.with(column));
      double forcedCount = 0;
      for (ColumnSet realKey : realKeys) {
        forcedCount =
            Math.max(forcedCount, groupRows(context, realKey.minus(determined)).countPairs());
      }
      double trialCount = context.countPairs() - forcedCount;
      RowGroups columnGroups = keyRows.refineGroups(sample.getIds(column));
      double agreeRate =
          columnGroups.countPairs()
              / allPairCount
              * computeJointShare(keyRows, context, columnGroups);
      if (!new Evidence(trialCount, collisionCount / trialCount, agreeRate)
          .rejectsChance(threshold)) {
        return false;
      }
    }
    return true;
  }

  /**
   * The same for the pairs that differ on the RHS of a dependency. Enough independent columns
   * separate any entities, as a date and a temperature do a few stores.
   */
  boolean separatesRhsValues(RowGroups rows, Proposal rule) {
    int[] rhsIds = sample.getIds(rule.rhs());
    RowGroups allRows = dropNulls(rows, rule.lhs()).dropNulls(rhsIds);
    RowGroups groups = groupRows(allRows, rule.lhs());
    // Rows that are equal in all columns of the rule collide together, so they are one trial.
    RowGroups tuples =
        allRows.dropRepeats(groups.refineGroups(rhsIds).numberGroups(sample.rowCount()));
    double allPairCount = countDifferingPairs(allRows, rhsIds);
    double observedCount = countDifferingPairs(groups, rhsIds);
    for (int column : rule.lhs().toArray()) {
      ColumnSet context = rule.lhs().without(column);
      double agreeRate =
          countDifferingPairs(allRows.refineGroups(sample.getIds(column)), rhsIds) / allPairCount;
      Evidence evidence =
          new Evidence(
              countDifferingPairs(groupRows(tuples, context), rhsIds),
              observedCount / countDifferingPairs(groupRows(allRows, context), rhsIds),
              agreeRate);
      if (!evidence.rejectsChance(Evidence.computeThreshold(columnCount, rule.lhs().size()))) {
        return false;
      }
    }
    return true;
  }

  /**
   * Returns the pairs that two independent groupings of {@code rows} have in common, as a share of
   * what the product of their rates predicts. Anchors add pairs to each, but a pair that the
   * anchors of one have added is in the other only at the rate of the table.
   */
  private double computeJointShare(RowGroups rows, RowGroups first, RowGroups second) {
    double uniformShare = rows.refineGroups(sample.uniformIds()).countPairs() / rows.countPairs();
    return 1
        - estimateAnchoredShare(first, uniformShare) * estimateAnchoredShare(second, uniformShare);
  }

  /** {@code uniformShare} is the share of all pairs that have two rows of the uniform sample. */
  private double estimateAnchoredShare(RowGroups groups, double uniformShare) {
    double expectedCount =
        (groups.refineGroups(sample.uniformIds()).countPairs() + 1) / uniformShare;
    return Math.max(0, 1 - expectedCount / groups.countPairs());
  }

  private static double countDifferingPairs(RowGroups groups, int[] ids) {
    return groups.countPairs() - groups.refineGroups(ids).countPairs();
  }

  private List<Integer> sortBySelectivity(ColumnSet columns) {
    return Arrays.stream(columns.toArray())
        .boxed()
        .sorted(Comparator.comparingLong(column -> -getValueCount(column)))
        .toList();
  }

  private RowGroups dropNulls(RowGroups rows, ColumnSet columns) {
    RowGroups keptRows = rows;
    for (int column : columns.toArray()) {
      if (getStatistics(column).nullCount() > 0) {
        keptRows = keptRows.dropNulls(sample.getIds(column));
      }
    }
    return keptRows;
  }

  /** Returns the ids of each of {@code columns}. */
  List<int[]> listIds(int[] columns) {
    List<int[]> ids = new ArrayList<>();
    for (int column : columns) {
      ids.add(sample.getIds(column));
    }
    return ids;
  }
}
