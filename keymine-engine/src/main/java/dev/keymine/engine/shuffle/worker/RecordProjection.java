package dev.keymine.engine.shuffle.worker;

import dev.keymine.engine.encoding.values.Words;
import dev.keymine.kernel.record.RecordLayout;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Maps word-aligned <em>rows</em> to byte-aligned records that have some of their bits, and back.
 * Immutable.
 */
final class RecordProjection {
  final int recordBytes;

  /** By word of a row, the bits that a record has. The last is not 0. */
  private final long[] masks;

  /** The first words of a row that a record has whole. Most partial records are such a prefix. */
  private final int copiedWordCount;

  private RecordProjection(long[] masks, int recordBytes) {
    this.masks = masks;
    copiedWordCount = (int) Arrays.stream(masks).takeWhile(mask -> mask == -1).count();
    this.recordBytes = recordBytes;
  }

  /**
   * Returns null unless each field of {@code records} is the low bits of one in {@code rows}, in
   * the same order.
   */
  static @Nullable RecordProjection findProjection(RecordLayout rows, RecordLayout records) {
    BitSet bits = new BitSet();
    int field = 0;
    for (int i = 0;
        i < rows.columnIndexes().length && field < records.columnIndexes().length;
        i++) {
      if (rows.columnIndexes()[i] == records.columnIndexes()[field]
          && rows.getCodeBits(i) >= records.getCodeBits(field)) {
        bits.set(rows.offsets()[i], rows.offsets()[i] + records.getCodeBits(field++));
      }
    }
    return field == records.columnIndexes().length && records.offsets()[0] == 0
        ? new RecordProjection(bits.toLongArray(), records.getByteCount())
        : null;
  }

  /** As {@link #findProjection}, but throws in place of returning null. */
  static RecordProjection create(RecordLayout rows, RecordLayout records) {
    RecordProjection projection = findProjection(rows, records);
    if (projection == null) {
      throw new IllegalArgumentException(
          "The columns %s are no projection of %s"
              .formatted(
                  Arrays.toString(records.columnIndexes()), Arrays.toString(rows.columnIndexes())));
    }
    return projection;
  }

  /** Returns the words of a row up to the last that a record has bits of. */
  int getRowWordCount() {
    return masks.length;
  }

  /** The last word that is written overlaps the next record, or the padding. */
  void packRecord(long[] rows, int rowOffset, byte[] target, int targetOffset) {
    for (int w = 0; w < copiedWordCount; w++) {
      Words.set(target, targetOffset + w * Long.BYTES, rows[rowOffset + w]);
    }

    int position = targetOffset + copiedWordCount * Long.BYTES;
    long pending = 0;
    int pendingBits = 0;

    for (int w = copiedWordCount; w < masks.length; w++) {
      long bits = Long.compress(rows[rowOffset + w], masks[w]);
      int totalBits = pendingBits + Long.bitCount(masks[w]);
      pending |= bits << pendingBits;
      if (totalBits >= Long.SIZE) {
        Words.set(target, position, pending);
        position += Long.BYTES;
        pending = bits >>> 1 >>> ~pendingBits;
      }
      pendingBits = totalBits % Long.SIZE;
    }
    Words.set(target, position, pending);
  }

  /** Overwrites the bits of a row that the record has. A word of padding follows the record. */
  void unpackRecord(byte[] source, int sourceOffset, long[] rows, int rowOffset) {
    int bitOffset = 0;
    for (int w = 0; w < masks.length; w++) {
      if (masks[w] != 0) {
        int position = sourceOffset + bitOffset / Byte.SIZE;
        int shift = bitOffset % Byte.SIZE;
        long bits =
            Words.get(source, position) >>> shift | (long) source[position + 8] << 1 << ~shift;
        rows[rowOffset + w] = (rows[rowOffset + w] & ~masks[w]) | Long.expand(bits, masks[w]);
        bitOffset += Long.bitCount(masks[w]);
      }
    }
  }
}
