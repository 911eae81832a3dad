package dev.keymine.kernel.level;

import java.util.Arrays;

/** Pairs of rows that are compared together, a record word at a time. */
final class PairBuffer {
  static final int CAPACITY = 256;

  /** Each has the offsets of both records. */
  final long[] rows = new long[CAPACITY];

  /** Word-major. */
  final long[][] agreeSets;

  int size;

  PairBuffer(int wordCount) {
    agreeSets = new long[wordCount][CAPACITY];
  }

  /** Adds a pair, and returns whether the buffer is full. */
  boolean addPair(int firstRow, int secondRow) {
    rows[size++] = (long) firstRow << 32 | secondRow;
    return size == CAPACITY;
  }

  /** Sets each agree set to {@code columns}. */
  void resetAgreeSets(long[] columns) {
    for (int w = 0; w < columns.length; w++) {
      Arrays.fill(agreeSets[w], 0, size, columns[w]);
    }
  }

  /** Removes the pairs that agree on none of {@code columns}. */
  void retainIntersecting(long[] columns) {
    long[] firstWords = agreeSets[0];
    int keptCount = 0;
    for (int i = 0; i < size; i++) {
      long common = firstWords[i] & columns[0];
      firstWords[keptCount] = firstWords[i];
      for (int w = 1; w < columns.length; w++) {
        common |= agreeSets[w][i] & columns[w];
        agreeSets[w][keptCount] = agreeSets[w][i];
      }
      rows[keptCount] = rows[i];
      keptCount += (int) ((common | -common) >>> 63);
    }
    size = keptCount;
  }
}
