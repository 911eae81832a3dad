package dev.keymine.kernel.region;

import dev.keymine.kernel.region.BranchPlanner.Branch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How a group of rows is searched at its node. Costs are in pairs that are compared and filtered;
 * journal/shared-plans.md has their measurements.
 */
enum GroupMethod {
  /** All pairs with a partner are compared. */
  PAIR,

  /** A {@link PairScreen} takes the last branches, and the group is split by the others. */
  SCREEN,

  /** The group is split by each branch. */
  SPLIT;

  static final double SCREENED_PAIR_COST = 0.08;

  /** The most pairs of one step. */
  private static final int MAX_PAIR_COUNT = 1 << 22;

  /** For a row that is split, or gets a signature. */
  private static final double ROW_COST = 0.5;

  /** For a row that is split into a subgroup, which is then scanned. */
  private static final double SUBGROUP_ROW_COST = 2.5;

  /** For a row that is split, with its share of the pairs of the smallest subgroups. */
  private static final double SUBTREE_ROW_COST = 2;

  /** A split costs as much as this many more rows. */
  private static final int SPLIT_OVERHEAD_ROW_COUNT = 20;

  /** A screened pair costs a child this share, since the child has fewer branches. */
  private static final double CHILD_SCREEN_SHARE = 0.7;

  /**
   * The pairs that a method must list. The weights scale the cost of a branch that needs the old
   * pairs, as all do without a baseline, and of any other.
   */
  enum Pairs {
    OLD(1, 0),
    ALL(1, 0.1),
    NEW(0, 0.6);

    private final double oldBranchWeight;
    private final double otherBranchWeight;

    Pairs(double oldBranchWeight, double otherBranchWeight) {
      this.oldBranchWeight = oldBranchWeight;
      this.otherBranchWeight = otherBranchWeight;
    }
  }

  static double countPairs(int size, int partnerCount) {
    return partnerCount * (size - (partnerCount + 1) / 2.0);
  }

  static double estimateUnscreenedCost(PlanNode node, int size, int partnerCount) {
    return Math.min(countPairs(size, partnerCount), estimateSplitCost(node, size, Pairs.ALL));
  }

  static GroupMethod chooseMethod(
      PlanNode node, @Nullable PairScreen screen, int size, int partnerCount, Pairs pairs) {
    double pairCount = countPairs(size, partnerCount);
    double splitCost = estimateSplitCost(node, size, pairs);
    double screenCost = Double.POSITIVE_INFINITY;
    if (screen != null) {
      List<Branch> branches = node.plan.branches();
      double scanCost = pairCount * (SCREENED_PAIR_COST + 2 * screen.passRate);
      int paddedSize = size + SPLIT_OVERHEAD_ROW_COUNT;
      double firstBranchesCost = 0;
      double lastBranchesCost = 0;
      for (int i = 0; i < branches.size(); i++) {
        double rate = node.plan.order().agreementRates()[branches.get(i).column()];
        double weight =
            node.plan.oldPairBranches().contains(branches.get(i).column())
                ? pairs.oldBranchWeight
                : pairs.otherBranchWeight;
        if (i < screen.branchIndex) {
          firstBranchesCost +=
              weight
                  * (ROW_COST * paddedSize
                      + Math.min(rate * pairCount, SUBGROUP_ROW_COST * size + rate * scanCost));
        } else {
          lastBranchesCost +=
              weight
                  * (SUBGROUP_ROW_COST * node.depthFactor * paddedSize
                      + CHILD_SCREEN_SHARE * rate * scanCost);
        }
      }
      screenCost = firstBranchesCost + ROW_COST * size + scanCost;
      splitCost = Math.min(splitCost, firstBranchesCost + lastBranchesCost);
    }
    if (partnerCount < GroupScan.MAX_LISTED_COUNT
        && pairCount <= Math.min(MAX_PAIR_COUNT, Math.min(splitCost, screenCost))) {
      return PAIR;
    }
    return screenCost <= splitCost ? SCREEN : SPLIT;
  }

  private static double estimateSplitCost(PlanNode node, int size, Pairs pairs) {
    int oldCount = node.plan.oldPairBranches().size();
    double weight =
        pairs.oldBranchWeight * oldCount
            + pairs.otherBranchWeight * (node.plan.branches().size() - oldCount);
    return SUBTREE_ROW_COST * node.depthFactor * weight * size;
  }
}
