package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * How often the values of a sample repeat.
 *
 * @param previousRows by row, the previous row with the same value, or -1
 * @param occurrences by row, the number of earlier rows with the same value
 */
public record Frequencies(
    int[] previousRows,
    int[] occurrences,
    int distinctCount,
    int singletonCount,
    int doubletonCount,
    long pairCount) {
  /** Counts {@code values}. Rows that are flagged in {@code unequal} equal no other row. */
  static Frequencies countValues(long[] values, boolean @Nullable [] unequal) {
    int[] lastRows = new int[Integer.highestOneBit(values.length + 1) * 4];
    int[] previousRows = new int[values.length];
    int[] occurrences = new int[values.length];
    int[] rowCountsByOccurrence = new int[4];
    long pairCount = 0;
    for (int row = 0; row < values.length; row++) {
      int slot = (int) Hashes.mixBits(values[row]) & (lastRows.length - 1);
      while (lastRows[slot] != 0 && values[lastRows[slot] - 1] != values[row]) {
        slot = (slot + 1) & (lastRows.length - 1);
      }
      previousRows[row] = -1;
      if (unequal == null || !unequal[row]) {
        previousRows[row] = lastRows[slot] - 1;
        lastRows[slot] = row + 1;
      }
      occurrences[row] = previousRows[row] < 0 ? 0 : occurrences[previousRows[row]] + 1;
      rowCountsByOccurrence[Math.min(occurrences[row], 3)]++;
      pairCount += occurrences[row];
    }
    return new Frequencies(
        previousRows,
        occurrences,
        rowCountsByOccurrence[0],
        rowCountsByOccurrence[0] - rowCountsByOccurrence[1],
        rowCountsByOccurrence[1] - rowCountsByOccurrence[2],
        pairCount);
  }

  /** Returns the sum of {@code weights} for each value, at its first row, and 0 at the others. */
  public double[] sumByValue(double[] weights) {
    double[] sums = weights.clone();
    for (int row = sums.length - 1; row >= 0; row--) {
      if (previousRows[row] >= 0) {
        sums[previousRows[row]] += sums[row];
        sums[row] = 0;
      }
    }
    return sums;
  }

  /** Returns, by row, the number of rows with its value. */
  public int[] countEqualRows() {
    int[] counts = new int[previousRows.length];
    for (int row = counts.length - 1; row >= 0; row--) {
      counts[row] = Math.max(counts[row], occurrences[row] + 1);
      if (previousRows[row] >= 0) {
        counts[previousRows[row]] = counts[row];
      }
    }
    return counts;
  }

  /** Returns -log2 of the chance that two rows agree; finite even if no two sampled rows do. */
  public double getSelectivityBits() {
    double rowCount = previousRows.length;
    return Math.log((rowCount * (rowCount - 1) / 2 + 0.5) / (pairCount + 0.5)) / Math.log(2);
  }

  /**
   * Estimates the distinct values of the table, by Chao's estimator for sampling without
   * replacement.
   */
  public double estimateDistinctCount(long tableRowCount) {
    double fraction = (double) previousRows.length / tableRowCount;
    if (fraction >= 1 || singletonCount == 0) {
      return previousRows.length == 0 ? tableRowCount : distinctCount;
    }
    return distinctCount
        + (double) singletonCount
            * singletonCount
            / (2.0 * doubletonCount + singletonCount * fraction / (1 - fraction));
  }
}
