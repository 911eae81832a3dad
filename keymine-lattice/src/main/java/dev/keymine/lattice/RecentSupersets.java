package dev.keymine.lattice;

import java.util.Arrays;

/**
 * The sets that were last found to contain a query. Sorted queries differ in few columns, so these
 * often settle the next ones without a search.
 */
final class RecentSupersets {
  private static final int SET_COUNT = 16;

  /** Word-major. An unused entry has all bits, so it refutes nothing. */
  private final long[][] sets;

  /** For each set, nonzero if it lacks a member of the current query above the first word. */
  private final long[] upperMissing = new long[SET_COUNT];

  private int nextIndex;

  RecentSupersets(int wordCount) {
    sets = new long[wordCount][SET_COUNT];
    for (long[] words : sets) {
      Arrays.fill(words, -1);
    }
  }

  /** Replaces the oldest set by set {@code index} of a word-major list. */
  void addSet(long[][] source, int index) {
    for (int w = 0; w < sets.length; w++) {
      sets[w][nextIndex] = source[w][index];
    }
    nextIndex = (nextIndex + 1) % SET_COUNT;
  }

  /**
   * Removes from {@code mask} what a superset of {@code query} lacks, and returns whether anything
   * is left.
   */
  boolean intersectSupersets(long[] query, long[] mask) {
    long[] firstWords = sets[0];
    for (int w = 1; w < sets.length; w++) {
      for (int i = 0; i < SET_COUNT; i++) {
        upperMissing[i] = (w == 1 ? 0 : upperMissing[i]) | (query[w] & ~sets[w][i]);
      }
    }
    long firstWord = query[0];
    long remaining = 0;
    for (int w = 0; w < sets.length; w++) {
      long[] words = sets[w];
      long common = mask[w];
      for (int i = 0; i < SET_COUNT; i++) {
        long missing = (firstWord & ~firstWords[i]) | upperMissing[i];
        common &= words[i] | (missing | -missing) >> 63;
      }
      mask[w] = common;
      remaining |= common;
    }
    return remaining != 0;
  }
}
