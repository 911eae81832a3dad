package dev.keymine.engine.rule.discovery;

import java.util.Arrays;

/**
 * Compares some pairs of rows that agree on an LHS, which refutes nearly all of its dependencies
 * for a small part of the cost of {@link DependencyTrials}. Reusable, and not thread-safe.
 */
final class LhsScreen {
  /** The pairs on which an {@link Outcome} is measured. */
  static final int MEASURED_PAIR_COUNT = 256;

  private static final int MIN_GROUP_PAIR_COUNT = 4;

  private final GroupSample sample;
  private final RowSignatures signatures;

  /** By id, one more than its last position, counted over all calls, so that none clears them. */
  private final long[] lastStamps;

  private long stampBase;
  private final int[] occurrences;

  /** Each row that repeats the LHS, and the last one before it. */
  private final int[] secondRows;

  private final int[] firstRows;
  private int repeatCount;
  private double pairCount;
  private int comparedCount;

  /** By lane, valid in the words that {@link #isWordCounted}. */
  private final int[] differenceCounts;

  private final boolean[] isWordCounted;

  /**
   * What is known of the rows that agree on an LHS.
   *
   * @param pairCount an estimate of the pairs that agree
   * @param differenceRates by column, the share of the compared pairs that differ on it
   */
  record Outcome(double pairCount, float[] differenceRates) {}

  LhsScreen(GroupSample sample, RowSignatures signatures) {
    this.sample = sample;
    this.signatures = signatures;
    lastStamps = new long[sample.rowCount() + 1];
    occurrences = new int[sample.rowCount() + 1];
    firstRows = new int[sample.rowCount() + 1];
    secondRows = new int[sample.rowCount() + 1];
    differenceCounts = new int[signatures.wordCount * Long.BYTES];
    isWordCounted = new boolean[signatures.wordCount];
  }

  /** Measures the LHS of {@code prefix} and one more column. See {@link #findPairs}. */
  Outcome measureLhs(RowGroups prefix, int column, int repeatLimit) {
    findPairs(prefix, column, repeatLimit, MEASURED_PAIR_COUNT);
    float[] differenceRates = new float[sample.columns().size()];
    for (int i = 0; i < differenceRates.length; i++) {
      differenceRates[i] = measureDifferenceRate(i);
    }
    return new Outcome(pairCount, differenceRates);
  }

  /**
   * Finds pairs that agree on the LHS of {@code prefix} and one more column, for the other methods.
   *
   * @param repeatLimit the number of pairs after which few further rows are read
   * @param maxComparedCount this many of them are kept, evenly spaced
   */
  void findPairs(RowGroups prefix, int column, int repeatLimit, int maxComparedCount) {
    int[] ids = sample.getIds(column);
    int[] starts = prefix.starts();
    double repeatsPerRow = (double) repeatLimit / Math.max(1, prefix.getRowCount());
    repeatCount = 0;
    pairCount = 0;
    int group = 0;
    for (; group < prefix.count() && repeatCount < repeatLimit; group++) {
      // A large group gets its share of the pairs, so that they do not all come from the first one.
      long groupLimit = MIN_GROUP_PAIR_COUNT + (long) (repeatsPerRow * prefix.getSize(group));
      scanGroup(ids, prefix.rows(), starts[group], starts[group + 1], repeatCount + groupLimit);
    }
    stampBase += prefix.getRowCount();
    pairCount *= (double) prefix.getRowCount() / Math.max(1, starts[group]);
    comparedCount = Math.min(maxComparedCount, repeatCount);
    for (int i = 0; i < comparedCount && comparedCount < repeatCount; i++) {
      int pair = (int) ((long) i * repeatCount / comparedCount);
      firstRows[i] = firstRows[pair];
      secondRows[i] = secondRows[pair];
    }
    Arrays.fill(isWordCounted, false);
  }

  /** Returns the rows that were found to agree with an earlier one. */
  int getRepeatCount() {
    return repeatCount;
  }

  /** Returns the pairs that agree, which is an estimate if the limit was reached. */
  double getPairCount() {
    return pairCount;
  }

  int getComparedCount() {
    return comparedCount;
  }

  /** Returns the share of the compared pairs that differ, or 1 without pairs or signatures. */
  float measureDifferenceRate(int column) {
    int lane = signatures.getLane(column);
    if (lane < 0 || comparedCount == 0) {
      return 1;
    }
    int word = lane / Long.BYTES;
    if (!isWordCounted[word]) {
      signatures.countDifferences(word, firstRows, secondRows, comparedCount, differenceCounts);
      isWordCounted[word] = true;
    }
    return (float) differenceCounts[lane] / comparedCount;
  }

  private void scanGroup(int[] ids, int[] rows, int start, int end, long repeatLimit) {
    long groupPairCount = 0;
    int count = repeatCount;
    int position = start;
    for (; position < end && count < repeatLimit; position++) {
      int id = ids[rows[position]];
      long lastPosition = lastStamps[id] - stampBase - 1;
      if (lastPosition >= start && id != GroupSample.NULL_ID) {
        firstRows[count] = rows[(int) lastPosition];
        secondRows[count++] = rows[position];
        groupPairCount += occurrences[id]++;
      } else {
        occurrences[id] = 1;
      }
      lastStamps[id] = stampBase + position + 1;
    }
    repeatCount = count;
    double scale = position == end ? 1 : (double) (end - start) / (position - start);
    pairCount += groupPairCount * scale * scale;
  }
}
