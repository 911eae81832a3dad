package dev.keymine.kernel.region;

import org.jspecify.annotations.Nullable;

/**
 * The records of a partition, or a {@link RecordAligner}'s copy of some of them. A row is the
 * offset of its record in {@link #words}.
 */
final class RecordArray {
  final long[] words;
  final RowComparator comparator;

  /** Whether several threads read this copy, so that its arrays must not be used again. */
  volatile boolean shared;

  /** By record of a copy, its row in the partition. Null for the partition. */
  private final int @Nullable [] partitionRows;

  RecordArray(long[] words, RowComparator comparator, int @Nullable [] partitionRows) {
    this.words = words;
    this.comparator = comparator;
    this.partitionRows = partitionRows;
  }

  /** See {@link RowComparator#readCodes}. */
  void readCodes(int[] rows, int start, int count, int column, long[] codes) {
    comparator.readCodes(words, rows, start, count, column, codes);
  }

  /** See {@link RowComparator#comparePairs}. */
  void comparePairs(SetBuffer pairs, int start) {
    comparator.comparePairs(words, pairs, start);
  }

  /** Returns a pair of {@code rows} of this array as rows of the partition. */
  long findPartitionRows(long rows) {
    if (partitionRows == null) {
      return rows;
    }
    int wordCount = comparator.recordWordCount;
    return (long) partitionRows[(int) (rows >>> 32) / wordCount] << 32
        | partitionRows[(int) rows / wordCount];
  }
}
