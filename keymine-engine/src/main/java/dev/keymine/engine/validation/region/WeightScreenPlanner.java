package dev.keymine.engine.validation.region;

import dev.keymine.engine.validation.protocol.PairRegion;
import dev.keymine.engine.validation.region.BranchPlanner.Branch;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Chooses the columns, the weights and the threshold of a {@link WeightScreen}. */
final class WeightScreenPlanner {
  static final int SAMPLE_SIZE = 4096;

  /** A branch on which fewer pairs agree is cheaper to split by. */
  private static final double MIN_AGREEMENT_RATE = 1.0 / 400;

  /** The selectivity of one unit of weight. */
  private static final double BITS_PER_WEIGHT = 12 / 10.0;

  private static final double TARGET_PASS_RATE = 50 / 10000.0;

  private final RoundState round;
  private final BranchPlanner planner;
  private final SetBuffer selected;

  WeightScreenPlanner(RoundState round) {
    this.round = round;
    planner = new BranchPlanner(round.task.closures(), round::isCancelled);
    selected = new SetBuffer(round.comparator.setWordCount);
  }

  /**
   * Returns a screen for {@code node}, given compared {@code samples} of its pairs, or null if its
   * thresholds take more than {@code maxCost} scanned sets.
   */
  @Nullable WeightScreen planScreen(PlanNode node, SetBuffer samples, long maxCost) {
    Plan plan = node.plan;
    PairSample sample = new PairSample(samples, selected.words.length);
    int branchIndex = 0;
    for (int i = 0; i < plan.branches().size(); i++) {
      ColumnSet column = plan.open().retainBelow(0).with(plan.branches().get(i).column());
      branchIndex =
          sample.selectPairs(column).cardinality() < MIN_AGREEMENT_RATE * samples.size
              ? i + 1
              : branchIndex;
    }
    if (branchIndex == plan.branches().size()) {
      return null;
    }
    PairRegion rest = plan.removeBranches(branchIndex).removeRhs(plan.open());
    int[] usable = planner.listUsableColumns(rest, plan.order().columns());
    ColumnWeights weights = chooseWeights(usable, sample);

    int threshold = chooseThreshold(weights, rest, samples);
    ThresholdSearch search =
        new ThresholdSearch(round, planner, selected, weights, sample, usable, threshold, maxCost);
    boolean finished = search.searchRegion(rest);
    node.tree.addCost(search.cost);
    if (!finished) {
      return null;
    }
    List<PlanNode> exceptions = new ArrayList<>();
    for (ThresholdSearch.Candidate candidate : search.exceptions) {
      exceptions.add(addChain(round.getTree(), plan, rest, candidate.columns(), candidate.rhs()));
    }

    int[] columns = weights.getColumns().toArray();
    return new WeightScreen(
        branchIndex,
        exceptions,
        weights,
        search.thresholds,
        round.comparator.listOffsets(columns),
        round.comparator.listCodeBits(columns));
  }

  /** Adds nodes that split by each of {@code columns} in turn. Their last child is as any other. */
  private PlanNode addChain(
      PlanTree tree, Plan whole, PairRegion region, ColumnSet columns, ColumnSet rhs) {
    ColumnSet empty = rhs.retainBelow(0);
    int column = columns.toArray()[columns.size() - 1];
    Plan plan =
        new Plan(
            region,
            whole.order(),
            empty,
            List.of(new Branch(column, rhs)),
            whole.oldPairBranches().isEmpty() ? empty : empty.with(column));
    PlanNode node = tree.addNode(plan, null, 0, 0, 0);
    // It gets no screen of its own.
    node.groupCost = Float.NEGATIVE_INFINITY;
    if (columns.size() > 1) {
      tree.attachNode(
          addChain(
              tree, whole, plan.createPart(0, round.task.closures()), columns.without(column), rhs),
          node);
    }
    return node;
  }

  /** A column weighs what it adds to the selectivity of those that it determines. */
  private ColumnWeights chooseWeights(int[] usable, PairSample sample) {
    ColumnSet empty = round.task.route().retainBelow(0);
    ColumnWeights weights = ColumnWeights.createZero(empty);
    for (int column : usable) {
      ColumnSet closure = round.task.closures().get(column);
      double bits =
          Math.log((sample.size + 1.0) / (sample.selectPairs(closure).cardinality() + 1))
              / Math.log(2);
      long weight = Math.round(bits / BITS_PER_WEIGHT) - weights.sumWeights(closure, empty);
      if (round.comparator.getCodeBits(column) > 0) {
        weights = weights.withWeight(column, Math.clamp(weight, 0, ColumnWeights.MAX_WEIGHT));
      }
    }
    for (int i = 0; weights.getColumns().size() > WeightScreen.MAX_COLUMN_COUNT; i++) {
      weights = weights.withWeight(usable[i], 0);
    }
    return weights;
  }

  /** Returns the lowest threshold that few of {@code samples} reach. */
  private static int chooseThreshold(ColumnWeights weights, PairRegion region, SetBuffer samples) {
    int[] counts = new int[3 * WeightScreen.MAX_COLUMN_COUNT + 2];
    ColumnSet set = region.path().retainBelow(0);
    for (int i = 0; i < samples.size; i++) {
      samples.readSet(i, set.words());
      counts[weights.sumWeights(set, region.path())]++;
    }
    int threshold = 0;
    // Near-duplicate rows pass at any threshold, so it also ends where a step gains little.
    for (int passCount = samples.size;
        passCount > TARGET_PASS_RATE * samples.size
            && (passCount > samples.size / 16
                || counts[threshold] > TARGET_PASS_RATE * samples.size / 2);
        threshold++) {
      passCount -= counts[threshold];
    }
    return threshold;
  }
}
