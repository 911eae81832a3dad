package dev.keymine.engine.validation.join;

import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;

/**
 * Packs some columns of a record into three words, in which no field crosses a word. Wide codes
 * keep only their low bits, so equal fields are necessary for equal values, and not sufficient.
 *
 * <p>Words 0 and 1 have the <em>indexed</em> columns, for each of which {@link RefutationFilter}
 * has an index bit. Word 2 has the more selective <em>counted</em> columns. Immutable.
 */
final class SignatureLayout {
  static final int WORD_COUNT = 3;
  static final int COUNTED_WORD = 2;

  /**
   * The most signature bits of one column. More would not make a join key more selective within a
   * chunk.
   */
  private static final int MAX_FIELD_BITS = 20;

  /** Saving a pass over the pairs is worth this many bits of signature. */
  private static final int SINGLE_WORD_BONUS_BITS = 4;

  // By signature word.
  private final long[] columns = new long[WORD_COUNT];
  private final long[] highBits = new long[WORD_COUNT];

  /** By signature word and record word, the bits that are extracted. */
  private final long[][] sourceMasks;

  /** By column, its bits within its signature word. */
  private final long[] fieldMasks = new long[Long.SIZE];

  SignatureLayout(RowComparator comparator, long indexedColumns, long countedColumns) {
    int bestBits = -1;
    for (int count = 0; count <= Long.bitCount(indexedColumns); count++) {
      long first = selectLowest(indexedColumns, count);
      long second = indexedColumns & ~first;
      int bits =
          sumBits(comparator, first, findFieldLimit(comparator, first))
              + sumBits(comparator, second, findFieldLimit(comparator, second))
              + (second == 0 ? SINGLE_WORD_BONUS_BITS : 0);
      if (bits >= bestBits) {
        bestBits = bits;
        columns[0] = first;
        columns[1] = second;
      }
    }
    columns[COUNTED_WORD] = countedColumns;
    sourceMasks = new long[WORD_COUNT][comparator.getWordCount()];
    for (int word = 0; word < WORD_COUNT; word++) {
      int fieldLimit = findFieldLimit(comparator, columns[word]);
      int position = 0;
      for (int column : listColumns(columns[word])) {
        int bits = Math.min(fieldLimit, comparator.getCodeBits(column));
        int offset = comparator.getOffset(column);
        for (int bit = offset; bit < offset + bits; bit++) {
          sourceMasks[word][bit >>> 6] |= 1L << bit;
        }
        fieldMasks[column] = RecordLayout.createMask(bits) << position;
        position += bits;
        highBits[word] |= 1L << (position - 1);
      }
    }
  }

  /** Returns the {@code count} lowest members of {@code set}. */
  static long selectLowest(long set, int count) {
    return Long.expand(RecordLayout.createMask(count), set);
  }

  static int[] listColumns(long set) {
    return new ColumnSet(new long[] {set}).toArray();
  }

  long getColumns(int word) {
    return columns[word];
  }

  long getIndexedColumns() {
    return columns[0] | columns[1];
  }

  long getAllColumns() {
    return getIndexedColumns() | columns[COUNTED_WORD];
  }

  /** Returns the highest bit of each field of a signature word. */
  long getHighBits(int word) {
    return highBits[word];
  }

  int getFieldBits(int column) {
    return Long.bitCount(fieldMasks[column]);
  }

  /** Returns the bits of a signature word that belong to the columns of {@code set}. */
  long computeMask(long set, int word) {
    long mask = 0;
    for (long rest = set & columns[word]; rest != 0; rest &= rest - 1) {
      mask |= fieldMasks[Long.numberOfTrailingZeros(rest)];
    }
    return mask;
  }

  /** Writes one signature word of each of the first {@code count} of {@code rows}. */
  void extractWords(long[] records, int[] rows, int count, int word, long[] target) {
    Arrays.fill(target, 0, count, 0);
    int shift = 0;
    for (int source = 0; source < sourceMasks[word].length; source++) {
      long mask = sourceMasks[word][source];
      if (mask != 0) {
        extractBits(records, rows, count, source, mask, shift, target);
        shift += Long.bitCount(mask);
      }
    }
  }

  private static void extractBits(
      long[] records, int[] rows, int count, int source, long mask, int shift, long[] target) {
    for (int i = 0; i < count; i++) {
      target[i] |= Long.compress(records[rows[i] + source], mask) << shift;
    }
  }

  /** Returns the most bits that a field may have if those of {@code set} are to fit a word. */
  private static int findFieldLimit(RowComparator comparator, long set) {
    int limit = MAX_FIELD_BITS;
    while (sumBits(comparator, set, limit) > Long.SIZE) {
      limit--;
    }
    return limit;
  }

  private static int sumBits(RowComparator comparator, long set, int fieldLimit) {
    int sum = 0;
    for (long rest = set; rest != 0; rest &= rest - 1) {
      sum += Math.min(fieldLimit, comparator.getCodeBits(Long.numberOfTrailingZeros(rest)));
    }
    return sum;
  }
}
