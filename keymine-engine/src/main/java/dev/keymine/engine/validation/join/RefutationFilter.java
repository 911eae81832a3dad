package dev.keymine.engine.validation.join;

/**
 * Builds a bitmap with a bit for each class of agree sets, which is clear only if no set of the
 * class refutes a candidate. The index of a set is a bit for each indexed column, and above those
 * the number of its counted columns, up to {@link #MAX_COUNT}.
 */
final class RefutationFilter {
  static final int COUNT_BITS = 2;
  static final int MAX_COUNT = (1 << COUNT_BITS) - 1;

  /** By index bit, the positions within a word that have it. */
  private static final long[] POSITIONS_BY_BIT = {
    0xAAAAAAAAAAAAAAAAL, 0xCCCCCCCCCCCCCCCCL, 0xF0F0F0F0F0F0F0F0L,
    0xFF00FF00FF00FF00L, 0xFFFF0000FFFF0000L, 0xFFFFFFFF00000000L
  };

  private RefutationFilter() {}

  /**
   * Returns the bitmap for the candidates {@code lhs[i] -> rhs[i]}.
   *
   * @param exactColumns the columns whose values are equal whenever their signatures are
   */
  static long[] createBitmap(SignatureLayout layout, long exactColumns, long[] lhs, long[] rhs) {
    long indexed = layout.getIndexedColumns();
    long counted = layout.getColumns(SignatureLayout.COUNTED_WORD);
    int planeLength = 1 << (getCountShift(layout) - POSITIONS_BY_BIT.length);
    long[] bitmap = new long[counted == 0 ? planeLength : planeLength << COUNT_BITS];
    // Any other RHS is assumed to differ. It is more selective, so it mostly does.
    long testedRhs = SignatureLayout.selectLowest(indexed, POSITIONS_BY_BIT.length) & exactColumns;
    long[] supersets = listSupersetPositions();
    for (int i = 0; i < lhs.length; i++) {
      int index = (int) Long.compress(lhs[i], indexed);
      long satisfying =
          (rhs[i] & ~testedRhs) == 0 ? supersets[(int) Long.compress(rhs[i], indexed)] : 0;
      int count = Math.min(MAX_COUNT, Long.bitCount(lhs[i] & counted));
      bitmap[count * planeLength + index / Long.SIZE] |= supersets[index % Long.SIZE] & ~satisfying;
    }
    for (int start = 0; start < bitmap.length; start += planeLength) {
      markSupersets(bitmap, start, planeLength);
      if (start > 0) {
        mergeUpwards(bitmap, start - planeLength, planeLength);
      }
    }
    return bitmap;
  }

  /** Returns the position in an index of the number of counted columns. */
  static int getCountShift(SignatureLayout layout) {
    return Math.max(POSITIONS_BY_BIT.length, Long.bitCount(layout.getIndexedColumns()));
  }

  /** Returns, by position within a word, the positions whose bits include its own. */
  private static long[] listSupersetPositions() {
    long[] supersets = new long[Long.SIZE];
    supersets[0] = -1;
    for (int i = 1; i < Long.SIZE; i++) {
      supersets[i] = supersets[i & (i - 1)] & POSITIONS_BY_BIT[Integer.numberOfTrailingZeros(i)];
    }
    return supersets;
  }

  /** Merges each word of a range into those whose index bits include its own. */
  private static void markSupersets(long[] bitmap, int start, int length) {
    if (length == 4) {
      bitmap[start + 1] |= bitmap[start];
      bitmap[start + 2] |= bitmap[start];
      bitmap[start + 3] |= bitmap[start + 1] | bitmap[start + 2];
    } else if (length > 1) {
      markSupersets(bitmap, start, length / 2);
      markSupersets(bitmap, start + length / 2, length / 2);
      mergeUpwards(bitmap, start, length / 2);
    }
  }

  private static void mergeUpwards(long[] bitmap, int start, int length) {
    for (int i = start; i < start + length; i++) {
      bitmap[i + length] |= bitmap[i];
    }
  }
}
