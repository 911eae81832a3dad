package dev.keymine.report.rank;

import dev.keymine.lattice.ColumnStatistics;

/**
 * Judges a column whose values identify rows or entities. The rows do not show how many values it
 * could take, so its format stands in for a prediction of collisions.
 */
final class Identifiers {
  /** A price, a weight or a name would have repeated among this many values. */
  private static final long MIN_CONVINCING_COUNT = 10_000;

  /** Consecutive numbers fill at least this share of the numbers of their mean length. */
  private static final double MIN_DENSITY = 0.05;

  private Identifiers() {}

  /** Returns whether the values have one length, as codes have, or are consecutive numbers. */
  static boolean hasIdentifierFormat(ColumnStatistics column, long distinctCount) {
    return column.maxValueBytes() - column.averageValueBytes() < 0.01
        || distinctCount >= MIN_DENSITY * Math.pow(10, column.averageValueBytes());
  }

  /** Returns whether it is more than chance that none of {@code distinctCount} values repeats. */
  static boolean isIdentifier(ColumnStatistics column, long distinctCount) {
    return distinctCount >= MIN_CONVINCING_COUNT || hasIdentifierFormat(column, distinctCount);
  }
}
