package dev.keymine.engine.encoding;

import dev.keymine.storage.ColumnValues;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Word-at-a-time access to values. Every value is followed by {@link #PADDING_BYTES} bytes. */
final class Words {
  static final int PADDING_BYTES = ColumnValues.PADDING_BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private Words() {}

  static long get(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  static void set(byte[] data, int offset, long word) {
    LONGS.set(data, offset, word);
  }

  /** Returns a mask of the low {@code byteCount} bytes, with the count clamped to 0..8. */
  static long getMask(int byteCount) {
    int halfShift = Math.min(Math.max(byteCount, 0), Long.BYTES) << 2;
    return (1L << halfShift << halfShift) - 1;
  }

  /** Returns {@code start}, or 0 for a NULL, whose start is undefined. */
  static int getReadableStart(int start, int length) {
    return start & ~(length >> 31);
  }

  static boolean areEqual(byte[] left, int leftStart, byte[] right, int rightStart, int length) {
    long difference = 0;
    int offset = 0;
    do {
      int a = leftStart + offset;
      int b = rightStart + offset;
      difference |= (get(left, a) ^ get(right, b)) & getMask(length - offset);
      difference |= (get(left, a + 8) ^ get(right, b + 8)) & getMask(length - offset - 8);
      offset += 16;
    } while (offset < length);
    return difference == 0;
  }

  /** Copies {@code length} bytes, and may overwrite the padding that follows them. */
  static void copy(byte[] source, int sourceStart, byte[] target, int targetStart, int length) {
    if (length <= PADDING_BYTES) {
      System.arraycopy(source, sourceStart, target, targetStart, PADDING_BYTES);
    } else {
      System.arraycopy(source, sourceStart, target, targetStart, length);
    }
  }
}
