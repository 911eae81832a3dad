package dev.keymine.engine.rule.discovery;

import java.util.Arrays;

/**
 * Seven bits of each sampled id, a row after another, so that one word compares eight columns. Two
 * different ids have equal signatures at a rate of 1/128, which suits only a screen. Immutable.
 */
final class RowSignatures {
  private static final long LOW_BITS = 0x0101_0101_0101_0101L;
  private static final int SIGNATURE_MASK = 0x7f;

  /** A byte counts this many differences. */
  private static final int MAX_BATCH_SIZE = 255;

  final int wordCount;
  private final long[] words;

  /** By column, its byte in a row, or -1. */
  private final int[] lanes;

  /** Has the signatures of {@code columns}. */
  RowSignatures(GroupSample sample, int[] columns) {
    wordCount = Math.ceilDiv(columns.length, Long.BYTES);
    words = new long[wordCount * sample.rowCount()];
    lanes = new int[sample.columns().size()];
    Arrays.fill(lanes, -1);
    for (int lane = 0; lane < columns.length; lane++) {
      lanes[columns[lane]] = lane;
      addColumn(sample.getIds(columns[lane]), lane);
    }
  }

  /** Returns -1 if {@code column} has no signatures. Its word is the lane divided by 8. */
  int getLane(int column) {
    return lanes[column];
  }

  /** Sets the counts of the lanes of {@code word} to the pairs of rows that differ in them. */
  void countDifferences(int word, int[] firstRows, int[] secondRows, int pairCount, int[] counts) {
    Arrays.fill(counts, word * Long.BYTES, (word + 1) * Long.BYTES, 0);
    for (int start = 0; start < pairCount; start += MAX_BATCH_SIZE) {
      long sums = 0;
      for (int i = start, end = Math.min(pairCount, start + MAX_BATCH_SIZE); i < end; i++) {
        long bits =
            words[firstRows[i] * wordCount + word] ^ words[secondRows[i] * wordCount + word];
        sums += ((bits + SIGNATURE_MASK * LOW_BITS) >>> 7) & LOW_BITS;
      }
      for (int i = 0; i < Long.BYTES; i++) {
        counts[word * Long.BYTES + i] += (int) (sums >>> (i * Byte.SIZE)) & 0xff;
      }
    }
  }

  private void addColumn(int[] ids, int lane) {
    int word = lane / Long.BYTES;
    int shift = lane % Long.BYTES * Byte.SIZE;
    for (int row = 0; row < ids.length; row++) {
      words[row * wordCount + word] |= (long) (ids[row] & SIGNATURE_MASK) << shift;
    }
  }
}
