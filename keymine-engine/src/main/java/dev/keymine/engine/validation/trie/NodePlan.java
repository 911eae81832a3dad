package dev.keymine.engine.validation.trie;

import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.ColumnWeights;

/**
 * Estimates, in nanoseconds a row, what each method costs for a group at one trie node. The
 * constants were fitted on the dense table (journal/pair-filtering.md).
 */
final class NodePlan {
  private static final double COMPARE_NANOS = 18;
  private static final double SURVIVOR_NANOS = 90;
  private static final double CACHED_SURVIVOR_NANOS = 6;
  private static final double SCAN_SETUP_NANOS = 3;
  private static final double SCAN_WORD_NANOS = 1;
  private static final double REFINE_NANOS = 11;

  /** The estimated survival rate counts as this many observed pairs. */
  private static final double PRIOR_PAIR_COUNT = 4096;

  /** Groups this small are compared without building the node's children. */
  private static final int MAX_UNPLANNED_PARTNER_COUNT = 2;

  private final CandidateTrie node;
  private final ValidateRows.Task task;
  private final ScanInputs inputs;
  private final double estimatedSurvivalRate;
  private final double survivorNanos;

  /** By the rounded logarithm of the number of other rows in the group; 0 until it is computed. */
  private final float[] refineCosts = new float[Integer.SIZE];

  // Updated without synchronization: a lost update only blurs the estimate.
  private double pairCount;
  private double survivorCount;
  private int weighedWordCount;

  private NodePlan(CandidateTrie node, ValidateRows.Task task) {
    this.node = node;
    this.task = task;
    inputs = ScanInputs.create(node, task);
    survivorNanos = AgreeSetCache.supportsTask(task) ? CACHED_SURVIVOR_NANOS : SURVIVOR_NANOS;
    estimatedSurvivalRate = estimateSurvivalRate();
  }

  static NodePlan get(CandidateTrie node, ValidateRows.Task task) {
    if (node.getAttachment() instanceof NodePlan plan) {
      return plan;
    }
    NodePlan plan = new NodePlan(node, task);
    node.setAttachment(plan);
    return plan;
  }

  /** Returns how many words of a record the weight test reads. */
  int getWeighedWordCount(RowComparator comparator) {
    if (weighedWordCount == 0) {
      weighedWordCount = comparator.countWords(inputs.columns());
    }
    return weighedWordCount;
  }

  ScanInputs getScanInputs() {
    return inputs;
  }

  /**
   * Records how many pairs passed the weight test. Correlated columns make it more than estimated.
   */
  void recordPairs(long examinedCount, long survivingCount) {
    pairCount += (double) examinedCount;
    survivorCount += (double) survivingCount;
  }

  ValidationLimits.Method chooseMethod(int groupSize) {
    int partnerCount = groupSize - 1;
    if (partnerCount <= MAX_UNPLANNED_PARTNER_COUNT) {
      return ValidationLimits.Method.COMPARE;
    }
    double compareCost = estimateCompareCost(partnerCount);
    double scanCost = estimateScanCost(partnerCount);
    if (estimateRefineCost(partnerCount) < Math.min(compareCost, scanCost)) {
      return ValidationLimits.Method.REFINE;
    }
    return scanCost < compareCost ? ValidationLimits.Method.SCAN : ValidationLimits.Method.COMPARE;
  }

  private double getSurvivalRate() {
    return (survivorCount + estimatedSurvivalRate * PRIOR_PAIR_COUNT)
        / (pairCount + PRIOR_PAIR_COUNT);
  }

  private double estimateCompareCost(double partnerCount) {
    return partnerCount / 2 * (COMPARE_NANOS + getSurvivalRate() * survivorNanos);
  }

  private double estimateScanCost(double partnerCount) {
    if (partnerCount >= PairScanner.MAX_GROUP_SIZE
        || inputs.columns().length > PairScanner.MAX_COLUMN_COUNT) {
      return Double.POSITIVE_INFINITY;
    }
    return inputs.columns().length
            * (SCAN_SETUP_NANOS + (partnerCount / 2 / Long.SIZE + 1) * SCAN_WORD_NANOS)
        + partnerCount / 2 * getSurvivalRate() * (COMPARE_NANOS + survivorNanos);
  }

  private double estimateRefineCost(double partnerCount) {
    int sizeClass = Math.getExponent(partnerCount * Math.sqrt(2));
    if (refineCosts[sizeClass] == 0) {
      double cost = 0;
      for (CandidateTrie child : node.getChildren()) {
        cost += REFINE_NANOS;
        if (child.getDescendantCount() > 0) {
          double childPartnerCount =
              Math.scalb(
                  ColumnWeights.toProbability(child.getPathWeight() - node.getPathWeight()),
                  sizeClass);
          cost += estimateBestCost(child, childPartnerCount);
        }
      }
      refineCosts[sizeClass] = (float) cost;
    }
    return refineCosts[sizeClass];
  }

  private double estimateBestCost(CandidateTrie child, double partnerCount) {
    if (partnerCount <= MAX_UNPLANNED_PARTNER_COUNT) {
      return partnerCount / 2 * 2 * COMPARE_NANOS;
    }
    NodePlan plan = get(child, task);
    double cost =
        Math.min(plan.estimateCompareCost(partnerCount), plan.estimateScanCost(partnerCount));
    // Refining costs at least a visit for each child, and a node has about one for two open
    // columns.
    return cost <= REFINE_NANOS * (1 + plan.inputs.columns().length / 2.0)
        ? cost
        : Math.min(cost, plan.estimateRefineCost(partnerCount));
  }

  /** Returns the chance that a pair reaches the threshold if the columns are independent. */
  private double estimateSurvivalRate() {
    int threshold = Math.max(0, node.getThreshold());
    double[] chanceOfAtLeast = new double[threshold + 1];
    chanceOfAtLeast[0] = 1;
    for (int input = 0; input < inputs.weights().length; input++) {
      int weight = inputs.weights()[input];
      double agreeChance = ColumnWeights.toProbability(inputs.getSurprisal(input));
      for (int total = threshold; total > 0; total--) {
        chanceOfAtLeast[total] +=
            agreeChance * (chanceOfAtLeast[Math.max(0, total - weight)] - chanceOfAtLeast[total]);
      }
    }
    return chanceOfAtLeast[threshold];
  }
}
