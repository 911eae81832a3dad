package dev.keymine.engine.validation.region;

import java.util.List;

/**
 * Decides the last branches of a node for nearly all pairs of a group, in a few instructions each.
 * Splitting by such unselective columns would hardly lower the number of pairs.
 *
 * <p>A row's <em>signature</em> has the low bits of the codes of some columns, so those on which
 * two signatures differ are columns on which the rows differ. A pair <em>passes</em> unless that
 * shows that it refutes nothing new.
 */
abstract sealed class PairScreen permits TableScreen, WeightScreen {
  private static final int RECENT_PAIR_COUNT = 1 << 16;
  private static final int MIN_RECORDED_PASS_COUNT = 128;

  /** The first branch of the node that this screen decides. */
  final int branchIndex;

  /** Nodes of one branch each, which decide the left-hand sides that this screen leaves out. */
  final List<PlanNode> exceptions;

  /** The share of the recent pairs that has passed. Threads may lose each other's updates. */
  float passRate;

  PairScreen(int branchIndex, List<PlanNode> exceptions) {
    this.branchIndex = branchIndex;
    this.exceptions = exceptions;
  }

  /** Returns what screening a pair costs, in compared pairs. */
  abstract double getPairCost();

  /** Returns what a signature costs, in compared pairs. */
  abstract double getRowCost();

  abstract int getByteCount();

  /** Computes the signatures of the rows from {@code start} on, which {@code group} has scanned. */
  abstract void computeSignatures(long[] records, int[] rows, int start, Signatures group);

  /**
   * Writes to {@link Signatures#pairs} the passing pairs of a row from {@code start} to {@code end}
   * and a later one, and returns their number. Both are multiples of {@link #getBlockSize}.
   */
  abstract int screenPairs(Kernels kernels, Signatures group, int start, int end);

  abstract int getBlockSize();

  void updatePassRate(double passCount, double pairCount) {
    // Most small groups leave the cache line alone.
    if (Math.max(passCount, passRate * pairCount) > MIN_RECORDED_PASS_COUNT) {
      passRate =
          (float) ((passRate * RECENT_PAIR_COUNT + passCount) / (RECENT_PAIR_COUNT + pairCount));
    }
  }
}
