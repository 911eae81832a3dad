package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;

/** Chooses the smallest {@link PairScreen} of a node that decides the most branches. */
final class ScreenPlanner {
  private static final int MIN_COLUMN_COUNT = 8;

  /** A screen has at least this many columns of the tail, on which most pairs differ too. */
  private static final int MIN_TAIL_COLUMN_COUNT = 2;

  /** At this rate, the pairs that pass cost about half as much as screening all. */
  private static final double MAX_PASS_RATE = 0.025;

  /** A compared pair costs as much as this many scanned sets. */
  private static final int SETS_PER_PAIR = 16;

  /** The tables of a screen cost as much as this many small plans. */
  private static final int PLANS_PER_SCREEN = 128;

  private final SetIndex index;
  private final BranchPlanner planner;
  private final SetBuffer sets;

  ScreenPlanner(KernelSelector kernels, SetIndex index, List<ColumnSet> closures) {
    this.index = index;
    planner = new BranchPlanner(kernels, closures, () -> false, _ -> {});
    sets = new SetBuffer(closures.getFirst().words().length);
  }

  /** Returns what a screen for {@code node} costs, in compared pairs. */
  static double estimateCost(PlanNode node, RoundLimits limits) {
    return (node.cost + (double) PLANS_PER_SCREEN * limits.planCost()) / SETS_PER_PAIR;
  }

  /** Returns a screen for {@code plan}, given compared {@code samples} of its pairs. */
  PairScreen planScreen(Plan plan, RecordArray records, SetBuffer samples) {
    RowComparator comparator = records.comparator;
    var _ = index.selectSets(plan.region(), sets);
    int branchCount = plan.branches().size();
    int maxCount = PairScreen.MAX_COLUMN_COUNT;
    int branchIndex = Math.max(0, branchCount + MIN_TAIL_COLUMN_COUNT - maxCount);
    int columnCount = Math.clamp(branchCount + MIN_TAIL_COLUMN_COUNT, MIN_COLUMN_COUNT, maxCount);
    while (true) {
      PairRegion rest = plan.removeBranches(branchIndex).removeRhs(plan.open());
      int[] usable = planner.listUsableColumns(rest, plan.order().columns());
      int[] columns = chooseColumns(comparator, usable, columnCount);
      long[] openRhs = planner.tabulateOpenRhs(sets, rest.rhs(), usable, columns);
      PairScreen screen =
          new PairScreen(
              branchIndex,
              Arrays.stream(columns).map(comparator::getOffset).toArray(),
              Arrays.stream(columns).map(comparator::getCodeBits).toArray(),
              openRhs,
              records.words,
              comparator.aligned,
              samples);

      boolean grows = columnCount < Math.min(maxCount, usable.length);
      if (screen.passRate <= (grows ? MAX_PASS_RATE / 2 : MAX_PASS_RATE)
          || (!grows && branchIndex + 2 >= branchCount)) {
        return screen;
      }
      if (grows) {
        columnCount = Math.min(maxCount, columnCount + 2);
      } else {
        branchIndex += 2;
      }
    }
  }

  /** Returns the last {@code count} of {@code order} that have codes, ascending. */
  private static int[] chooseColumns(RowComparator comparator, int[] order, int count) {
    int[] coded =
        Arrays.stream(order).filter(column -> comparator.getCodeBits(column) > 0).toArray();
    int[] columns = Arrays.copyOfRange(coded, Math.max(0, coded.length - count), coded.length);
    Arrays.sort(columns);
    return columns;
  }
}
