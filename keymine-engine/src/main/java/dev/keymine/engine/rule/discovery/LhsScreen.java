package dev.keymine.engine.rule.discovery;

import java.util.Arrays;

/**
 * Compares a few pairs of rows that agree on an LHS, which refutes nearly all of its dependencies
 * for a small part of the cost of {@link DependencyTrials}. Reusable, and not thread-safe.
 */
final class LhsScreen {
  static final int MAX_COMPARED_COUNT = 256;

  /** A column on which half of this many pairs differ is compared no further. */
  private static final int FIRST_COMPARED_COUNT = 32;

  private static final int MIN_GROUP_PAIR_COUNT = 4;

  private final GroupSample sample;

  /** By id, one more than its last position, counted over all calls, so that none clears them. */
  private final long[] lastStamps;

  private long stampBase;
  private final int[] occurrences;
  private final int[] firstRows;
  private final int[] secondRows;
  private final int[] comparedIndexes = new int[MAX_COMPARED_COUNT];
  private int comparedCount;

  /**
   * What is known of the rows that agree on an LHS.
   *
   * @param repeatCount the rows that agree with an earlier one, at least
   * @param pairCount an estimate of the pairs that agree
   * @param differenceRates by column, the share of the compared pairs that differ on it
   */
  record Outcome(int repeatCount, double pairCount, float[] differenceRates) {}

  LhsScreen(GroupSample sample) {
    this.sample = sample;
    lastStamps = new long[sample.rowCount() + 1];
    occurrences = new int[sample.rowCount() + 1];
    firstRows = new int[sample.rowCount() + 1];
    secondRows = new int[sample.rowCount() + 1];
  }

  /**
   * Screens the LHS of {@code prefix} and one more column.
   *
   * @param repeatLimit the number of pairs after which few further rows are read
   * @param rhsColumns those to compare; the rates of the others are 1
   */
  Outcome screenLhs(RowGroups prefix, int column, int repeatLimit, int[] rhsColumns) {
    int[] ids = sample.getIds(column);
    int[] rows = prefix.rows();
    int repeatCount = 0;
    double pairCount = 0;
    int group = 0;
    for (; group < prefix.count() && repeatCount < repeatLimit; group++) {
      int start = prefix.starts()[group];
      // A large group gets its share of the pairs, so that they do not all come from the first one.
      long groupLimit =
          repeatCount
              + MIN_GROUP_PAIR_COUNT
              + (long) repeatLimit * prefix.getSize(group) / Math.max(1, prefix.getRowCount());
      long groupPairCount = 0;
      int position = start;
      for (int end = prefix.starts()[group + 1];
          position < end && repeatCount < groupLimit;
          position++) {
        int id = ids[rows[position]];
        long stamp = stampBase + position + 1;
        if (lastStamps[id] > stampBase + start && id != GroupSample.NULL_ID) {
          firstRows[repeatCount] = rows[(int) (lastStamps[id] - stampBase - 1)];
          secondRows[repeatCount++] = rows[position];
          groupPairCount += occurrences[id]++;
        } else {
          occurrences[id] = 1;
        }
        lastStamps[id] = stamp;
      }
      double scale = (double) prefix.getSize(group) / Math.max(1, position - start);
      pairCount += groupPairCount * scale * scale;
    }
    stampBase += prefix.getRowCount();
    comparedCount = Math.min(MAX_COMPARED_COUNT, repeatCount);
    for (int i = 0; i < comparedCount; i++) {
      // The first pairs must also come from all over the groups.
      int rank = comparedCount < MAX_COMPARED_COUNT ? i : Integer.reverse(i) >>> 24;
      comparedIndexes[i] = rank * repeatCount / comparedCount;
    }
    float[] differenceRates = new float[sample.columns().size()];
    Arrays.fill(differenceRates, 1);
    for (int i = 0; i < rhsColumns.length && comparedCount > 0; i++) {
      differenceRates[rhsColumns[i]] = measureDifferenceRate(sample.getIds(rhsColumns[i]));
    }
    return new Outcome(
        repeatCount,
        pairCount * prefix.getRowCount() / Math.max(1, prefix.starts()[group]),
        differenceRates);
  }

  private float measureDifferenceRate(int[] ids) {
    int differenceCount = 0;
    for (int i = 0; i < comparedCount; i++) {
      if (i == FIRST_COMPARED_COUNT && 2 * differenceCount >= i) {
        return (float) differenceCount / i;
      }
      int pair = comparedIndexes[i];
      differenceCount += ids[firstRows[pair]] == ids[secondRows[pair]] ? 0 : 1;
    }
    return (float) differenceCount / comparedCount;
  }
}
