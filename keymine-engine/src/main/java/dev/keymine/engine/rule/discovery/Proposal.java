package dev.keymine.engine.rule.discovery;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.RealRule;

/**
 * A rule that is real on the sample. Its columns are indexes of {@link GroupSample#columns}.
 *
 * @param rhs a column, or {@link RealRule#KEY}
 * @param maxViolationShare of the table's rows without a NULL in {@code lhs}
 */
record Proposal(ColumnSet lhs, int rhs, double maxViolationShare) {
  /** Typos, failed lookups and changed attributes together stay below this share of the rows. */
  static final double MAX_DEPENDENCY_VIOLATION_SHARE = 0.03;

  static final double MAX_KEY_VIOLATION_SHARE = 0.02;

  /** A smaller table has no duplicates that count as a few. */
  private static final int MIN_BROKEN_KEY_ROW_COUNT = 20;

  Proposal(ColumnSet lhs, int rhs) {
    this(lhs, rhs, rhs == RealRule.KEY ? MAX_KEY_VIOLATION_SHARE : MAX_DEPENDENCY_VIOLATION_SHARE);
  }

  boolean isKey() {
    return rhs == RealRule.KEY;
  }

  /** Returns the most violations among {@code rowCount} rows that count as a few. */
  double computeViolationLimit(double rowCount) {
    double limit = maxViolationShare * rowCount;
    if (isKey()) {
      return rowCount < MIN_BROKEN_KEY_ROW_COUNT ? 0 : Math.max(1, limit);
    }
    return addVariation(limit);
  }

  /**
   * Adds three standard deviations, since the errors of a small table vary much around their mean.
   */
  static double addVariation(double meanCount) {
    return meanCount + 3 * Math.sqrt(meanCount);
  }
}
