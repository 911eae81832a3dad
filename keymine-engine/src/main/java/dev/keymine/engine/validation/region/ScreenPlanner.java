package dev.keymine.engine.validation.region;

import dev.keymine.engine.validation.protocol.PairRegion;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.engine.validation.region.GroupFacts.Dependency;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/** Chooses the smallest {@link PairScreen} of a node that decides the most branches. */
final class ScreenPlanner {
  private static final int MIN_COLUMN_COUNT = 8;
  private static final int MAX_COLUMN_COUNT = 14;

  /** A node whose plan costs this many scanned sets may have a table of two more columns. */
  private static final int LARGE_NODE_COST = 1 << 17;

  private static final int MAX_ASSUMPTION_COUNT = 6;

  /** A screen has at least this many columns of the tail, on which most pairs differ too. */
  private static final int MIN_TAIL_COLUMN_COUNT = 2;

  /** At this rate, the pairs that pass cost about half as much as screening all. */
  private static final double MAX_PASS_RATE = 0.025;

  /** A compared pair costs as much as this many scanned sets. */
  private static final int SETS_PER_PAIR = 16;

  /** The tables of a screen cost as much as this many small plans. */
  private static final int PLANS_PER_SCREEN = 128;

  private final SetIndex index;
  private final RowComparator comparator;

  /** The table's closures, and those with the assumptions of the current screen. */
  private final List<ColumnSet> closures;

  private final List<ColumnSet> assumedClosures;
  private final BranchPlanner planner;
  private final SetBuffer sets;

  ScreenPlanner(SetIndex index, RowComparator comparator, List<ColumnSet> closures) {
    this.index = index;
    this.comparator = comparator;
    this.closures = closures;
    assumedClosures = new ArrayList<>(closures);
    planner = new BranchPlanner(assumedClosures, () -> false);
    sets = new SetBuffer(comparator.setWordCount);
  }

  /** Returns what a screen for {@code node} costs, in compared pairs. */
  static double estimateCost(PlanNode node, ValidationLimits limits) {
    return (node.cost + (double) PLANS_PER_SCREEN * limits.planCost()) / SETS_PER_PAIR;
  }

  /** Returns a screen for {@code node} that applies to the group of {@code scan}. */
  PairScreen planScreen(PlanNode node, long[] records, GroupScan scan) {
    Plan plan = node.plan;
    SetBuffer samples = new SetBuffer(comparator.setWordCount + 1);
    samples.addAll(scan.samplePairs(PairFilter.BATCH_SIZE), 0);
    Collections.copy(assumedClosures, closures);
    List<Dependency> assumptions = new ArrayList<>();
    var _ = index.selectSets(plan.region(), sets);
    int branchCount = plan.branches().size();
    int maxCount = MAX_COLUMN_COUNT + (node.cost < LARGE_NODE_COST ? 0 : 2);
    int branchIndex = Math.max(0, branchCount + MIN_TAIL_COLUMN_COUNT - maxCount);
    int columnCount = Math.clamp(branchCount + MIN_TAIL_COLUMN_COUNT, MIN_COLUMN_COUNT, maxCount);
    while (true) {
      PairRegion rest = plan.removeBranches(branchIndex).removeRhs(plan.open());
      int[] usable = planner.listUsableColumns(rest, plan.order().columns());
      int[] columns = chooseColumns(usable, columnCount);
      long[] openRhs = planner.tabulateOpenRhs(sets, rest.rhs(), usable, columns);
      PairScreen screen =
          new PairScreen(
              branchIndex,
              List.copyOf(assumptions),
              Arrays.stream(columns).map(comparator::getOffset).toArray(),
              Arrays.stream(columns).map(comparator::getCodeBits).toArray(),
              openRhs,
              records,
              samples);

      boolean grows = columnCount < Math.min(maxCount, usable.length);
      if (screen.passRate <= (grows ? MAX_PASS_RATE / 2 : MAX_PASS_RATE)) {
        return screen;
      }
      if (addAssumptions(
          usable, screen.lookUpSamples(openRhs, records, samples), samples, scan, assumptions)) {
        continue;
      }
      if (!grows && branchIndex + 2 >= branchCount) {
        return screen;
      }
      if (grows) {
        columnCount = Math.min(maxCount, columnCount + 2);
      } else {
        branchIndex += 2;
      }
    }
  }

  /**
   * Assumes the dependencies of the group that explain why many samples agree on their {@code
   * openRhs}, and returns whether there are any. Every pair with such a column would pass.
   */
  private boolean addAssumptions(
      int[] columns,
      long[] openRhs,
      SetBuffer samples,
      GroupScan scan,
      List<Dependency> assumptions) {
    int startCount = assumptions.size();
    long constants = Arrays.stream(samples.words[0], 0, samples.size).reduce(-1, (a, b) -> a & b);
    for (int column : columns) {
      long[] words = samples.words[column >>> 6];
      long determined = ~constants & ~assumedClosures.get(column).words()[0];
      int pairCount = 0;
      for (int i = 0; i < samples.size; i++) {
        long agrees = words[i] << ~column >> 63;
        determined &= samples.words[0][i] | ~agrees;
        pairCount -= (int) agrees;
      }
      long explained = 0;
      int explainedCount = 0;
      for (int i = 0; i < samples.size && determined != 0; i++) {
        long rhs = openRhs[i] & determined & (words[i] << ~column >> 63);
        explained |= rhs;
        explainedCount += rhs == 0 ? 0 : 1;
      }
      if (explainedCount > Math.max(pairCount / 2, MAX_PASS_RATE * samples.size / 2)
          && assumptions.size() < MAX_ASSUMPTION_COUNT) {
        long[] rhs = new long[comparator.setWordCount];
        rhs[0] = explained & scan.findDependency(column).rhs().words()[0];
        if (rhs[0] != 0) {
          assumptions.add(new Dependency(column, new ColumnSet(rhs)));
          assumedClosures.replaceAll(
              closure -> closure.contains(column) ? closure.union(new ColumnSet(rhs)) : closure);
        }
      }
    }
    return assumptions.size() > startCount;
  }

  /** Returns the last {@code count} of {@code order} that have codes, ascending. */
  private int[] chooseColumns(int[] order, int count) {
    int[] coded =
        Arrays.stream(order).filter(column -> comparator.getCodeBits(column) > 0).toArray();
    int[] columns = Arrays.copyOfRange(coded, Math.max(0, coded.length - count), coded.length);
    Arrays.sort(columns);
    return columns;
  }
}
