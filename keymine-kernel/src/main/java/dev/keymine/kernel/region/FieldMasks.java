package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;

/**
 * Where a record has the columns of one word of a column set. A field that spans two record words
 * has a <em>piece</em> in each.
 */
final class FieldMasks {
  /** The record words of a block, which fills a vector of 512 bits. */
  static final int BLOCK_WORD_COUNT = 8;

  /** The columns on which two rows can agree. */
  final long comparedColumns;

  // The range of record words that have a piece.
  final int startWord;
  final int endWord;

  // By record word from the first of that range.
  final long[] lowBits;
  final long[] highBits;
  final long[] columns;

  // For each block, for the first and then the second piece of each of 64 columns: the byte of the
  // block that has its high bit, and that bit. The bit is 0 if the block has no such piece.
  final byte[] flagBytes;
  final byte[] flagBits;

  /** {@code sentColumns} are in the fields from {@code firstField} on. */
  FieldMasks(RecordLayout layout, int firstField, long sentColumns, long comparedColumns) {
    this.comparedColumns = comparedColumns;
    int[] offsets = layout.offsets();
    startWord = offsets[firstField] / Long.SIZE;
    endWord = Math.ceilDiv(offsets[firstField + Long.bitCount(sentColumns)], Long.SIZE);
    int blockCount = Math.ceilDiv(endWord - startWord, BLOCK_WORD_COUNT);
    lowBits = new long[blockCount * BLOCK_WORD_COUNT];
    highBits = lowBits.clone();
    columns = lowBits.clone();
    flagBytes = new byte[blockCount * 2 * Long.SIZE];
    flagBits = flagBytes.clone();
    int field = firstField;
    for (long rest = sentColumns; rest != 0; rest &= rest - 1) {
      int column = Long.numberOfTrailingZeros(rest);
      int start = offsets[field] - startWord * Long.SIZE;
      int end = offsets[++field] - startWord * Long.SIZE;
      int boundary = Math.min(end, (start / Long.SIZE + 1) * Long.SIZE);
      addPiece(column, 0, start, boundary);
      addPiece(column, 1, boundary, end);
    }
  }

  /**
   * Returns the columns that are not zero in {@code word}, which has {@code index} in the range.
   */
  long findNonZero(long word, int index) {
    return RecordLayout.findNonZero(word, lowBits[index], highBits[index], columns[index]);
  }

  private void addPiece(int column, int pieceIndex, int start, int end) {
    if (start < end) {
      int word = start / Long.SIZE;
      lowBits[word] |= RecordLayout.createMask(end - start - 1) << start;
      highBits[word] |= 1L << (end - 1);
      columns[word] |= 1L << column;
      int lane = (word / BLOCK_WORD_COUNT * 2 + pieceIndex) * Long.SIZE + column;
      flagBytes[lane] = (byte) ((end - 1) / Byte.SIZE % Long.SIZE);
      flagBits[lane] = (byte) (1 << ((end - 1) % Byte.SIZE));
    }
  }
}
