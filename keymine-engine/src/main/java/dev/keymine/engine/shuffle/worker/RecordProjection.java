package dev.keymine.engine.shuffle.worker;

import dev.keymine.engine.encoding.values.Words;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.ByteSlice;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Turns references to rows of a {@link RowCopyCache} into records that have some of their bits.
 * Immutable.
 */
final class RecordProjection {
  /** A reference is the number of a chunk, followed by this many bits of a row's index in it. */
  static final int ROW_INDEX_BITS = 16;

  static final int MAX_CHUNK_COUNT = 1 << (Integer.SIZE - ROW_INDEX_BITS);
  static final int REFERENCE_BYTES = Integer.BYTES;
  static final RecordLayout REFERENCE_LAYOUT =
      RecordLayout.create(0, new int[] {RowSelection.REFERENCE_COLUMN}, new int[] {Integer.SIZE});

  /** The rows of a batch are loaded before any is packed, so that their cache misses overlap. */
  private static final int BATCH_ROW_COUNT = 64;

  private static final int WORDS_PER_CACHE_LINE = 8;

  final int recordBytes;
  private final long[][] rowsByChunk;

  /** By word of a row, the bits that a record has. */
  private final long[] masks;

  /** Keeps the compiler from removing the loads of a batch. */
  @SuppressWarnings("UnusedVariable")
  private long loadedWords;

  RecordProjection(long[][] rowsByChunk, long[] masks, int recordBytes) {
    this.rowsByChunk = rowsByChunk;
    this.masks = masks;
    this.recordBytes = recordBytes;
  }

  /**
   * Returns the bits of {@code source} that {@code target} has, or null unless each of its fields
   * is the low bits of one in {@code source}, in the same order.
   */
  static long @Nullable [] findMasks(RecordLayout source, RecordLayout target) {
    BitSet bits = new BitSet();
    int field = 0;
    for (int i = 0;
        i < source.columnIndexes().length && field < target.columnIndexes().length;
        i++) {
      if (source.columnIndexes()[i] == target.columnIndexes()[field]
          && source.getCodeBits(i) >= target.getCodeBits(field)) {
        bits.set(source.offsets()[i], source.offsets()[i] + target.getCodeBits(field++));
      }
    }
    return field == target.columnIndexes().length && target.offsets()[0] == 0
        ? Arrays.copyOf(bits.toLongArray(), source.getWordCount())
        : null;
  }

  ByteSlice packRecords(ByteSlice references) {
    int count = references.length() / REFERENCE_BYTES;
    ByteSlice records = ByteSlice.allocate(Math.multiplyExact(count, recordBytes));
    for (int start = 0; start < count; start += BATCH_ROW_COUNT) {
      int end = Math.min(count, start + BATCH_ROW_COUNT);
      loadRows(references, start, end);
      for (int i = start; i < end; i++) {
        packRecord((int) references.getWord(i * REFERENCE_BYTES), records.data(), i * recordBytes);
      }
    }
    return records;
  }

  private void loadRows(ByteSlice references, int start, int end) {
    long words = 0;
    for (int i = start; i < end; i++) {
      int reference = (int) references.getWord(i * REFERENCE_BYTES);
      long[] rows = rowsByChunk[reference >>> ROW_INDEX_BITS];
      int offset = (char) reference * masks.length;
      words ^=
          rows[offset]
              ^ rows[offset + masks.length - 1]
              ^ rows[offset + Math.min(WORDS_PER_CACHE_LINE, masks.length / 2)];
    }
    loadedWords = words;
  }

  /** The last word overlaps the next record, or the padding. */
  private void packRecord(int reference, byte[] target, int targetOffset) {
    long[] rows = rowsByChunk[reference >>> ROW_INDEX_BITS];
    int offset = (char) reference * masks.length;
    int position = targetOffset;
    long pending = 0;
    int pendingBits = 0;
    for (int w = 0; w < masks.length; w++) {
      long bits = Long.compress(rows[offset + w], masks[w]);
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
}
