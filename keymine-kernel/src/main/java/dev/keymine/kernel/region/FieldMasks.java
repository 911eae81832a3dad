package dev.keymine.kernel.region;

import dev.keymine.kernel.record.RecordLayout;
import org.jspecify.annotations.Nullable;

/**
 * Maps the differences of two records to the columns of one word of a column set. A <em>word</em>
 * of differences has one bit for each of 64 bits of a record, or for each of 64 bytes. A field that
 * spans two such words has a <em>piece</em> in each.
 */
final class FieldMasks {
  /** The columns on which two rows can agree. */
  final long comparedColumns;

  /** The record word at which the first word of differences starts. */
  final int startWord;

  // By word of differences.
  final long[] lowBits;
  final long[] highBits;
  final long[] columns;

  /** The masks for the differing bytes of aligned records, if these are for their bits. */
  final @Nullable FieldMasks byteMasks;

  /**
   * Creates the masks for bits. {@code sentColumns} are in the fields from {@code firstField} on.
   */
  static FieldMasks create(
      RecordLayout layout,
      int firstField,
      long sentColumns,
      long comparedColumns,
      boolean aligned) {
    FieldMasks byteMasks =
        aligned
            ? new FieldMasks(layout, firstField, sentColumns, comparedColumns, Byte.SIZE, null)
            : null;
    return new FieldMasks(layout, firstField, sentColumns, comparedColumns, 1, byteMasks);
  }

  private FieldMasks(
      RecordLayout layout,
      int firstField,
      long sentColumns,
      long comparedColumns,
      int unitBits,
      @Nullable FieldMasks byteMasks) {
    this.byteMasks = byteMasks;
    this.comparedColumns = comparedColumns;
    int[] offsets = layout.offsets();
    startWord = offsets[firstField] / Long.SIZE;
    int startBit = startWord * Long.SIZE;
    int endBit = offsets[firstField + Long.bitCount(sentColumns)];
    lowBits = new long[Math.ceilDiv(endBit - startBit, unitBits * Long.SIZE)];
    highBits = lowBits.clone();
    columns = lowBits.clone();
    int field = firstField;
    for (long rest = sentColumns; rest != 0; rest &= rest - 1) {
      int column = Long.numberOfTrailingZeros(rest);
      int start = (offsets[field] - startBit) / unitBits;
      int end = (offsets[++field] - startBit) / unitBits;
      int boundary = Math.min(end, (start / Long.SIZE + 1) * Long.SIZE);
      addPiece(column, start, boundary);
      addPiece(column, boundary, end);
    }
  }

  /** Returns the columns that have a bit in word {@code index} of the {@code differences}. */
  long findNonZero(long differences, int index) {
    return RecordLayout.findNonZero(differences, lowBits[index], highBits[index], columns[index]);
  }

  private void addPiece(int column, int start, int end) {
    if (start < end) {
      int word = start / Long.SIZE;
      lowBits[word] |= RecordLayout.createMask(end - start - 1) << start;
      highBits[word] |= 1L << (end - 1);
      columns[word] |= 1L << column;
    }
  }
}
