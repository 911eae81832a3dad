package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** Word-at-a-time access to values. Every value is followed by {@link #PADDING_BYTES} bytes. */
public final class Words {
  public static final int PADDING_BYTES = ColumnValues.PADDING_BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  /** Loops advance by the padding, so that they run once for most values and predict well. */
  private static final int WORDS_PER_STEP = PADDING_BYTES / Long.BYTES;

  /** By the length modulo 64, then by word. NULL has no bytes. */
  private static final long[] MASKS = new long[Long.SIZE * WORDS_PER_STEP];

  static {
    for (int i = 0; i < (PADDING_BYTES + 1) * WORDS_PER_STEP; i++) {
      int byteCount = Math.max(0, i / WORDS_PER_STEP - i % WORDS_PER_STEP * Long.BYTES);
      MASKS[i] = byteCount >= Long.BYTES ? -1 : (1L << (byteCount * Byte.SIZE)) - 1;
    }
  }

  private Words() {}

  public static long get(byte[] data, int offset) {
    return (long) LONGS.get(data, offset);
  }

  public static void set(byte[] data, int offset, long word) {
    LONGS.set(data, offset, word);
  }

  /** Returns the bytes of word {@code wordIndex} that lie within the first {@code length} bytes. */
  static long getMask(int length, int wordIndex) {
    return MASKS[Math.min(Math.max(length, 0), PADDING_BYTES) * WORDS_PER_STEP + wordIndex];
  }

  /** Loads word {@code wordIndex} of a value, with zeros past its end. */
  static long getMasked(byte[] data, int start, int length, int wordIndex) {
    return get(data, start + wordIndex * Long.BYTES) & getMask(length, wordIndex);
  }

  /** As {@link #getMasked}, for a {@code length} from -1 to {@link #PADDING_BYTES}. */
  public static long getMaskedShort(byte[] data, int start, int length, int wordIndex) {
    return get(data, start + wordIndex * Long.BYTES)
        & MASKS[(length * WORDS_PER_STEP + wordIndex) & (Long.SIZE * WORDS_PER_STEP - 1)];
  }

  /** Returns {@code start}, or 0 for a NULL, whose start is undefined. */
  public static int getReadableStart(int start, int length) {
    return start & ~(length >> 31);
  }

  public static boolean areEqual(
      byte[] left, int leftStart, byte[] right, int rightStart, int length) {
    if (length > PADDING_BYTES) {
      return Arrays.equals(
          left, leftStart, leftStart + length, right, rightStart, rightStart + length);
    }
    long difference = 0;
    for (int word = 0; word < WORDS_PER_STEP; word++) {
      difference |=
          getMaskedShort(left, leftStart, length, word)
              ^ getMaskedShort(right, rightStart, length, word);
    }
    return difference == 0;
  }

  public static boolean isAscii(byte[] data, int start, int length) {
    long bits = 0;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      bits |= getMasked(data, start + offset, length - offset, 0);
    }
    return (bits & 0x8080808080808080L) == 0;
  }

  /** Copies {@code length} bytes, and may overwrite the padding that follows them. */
  public static void copy(
      byte[] source, int sourceStart, byte[] target, int targetStart, int length) {
    if (length <= PADDING_BYTES) {
      set(target, targetStart, get(source, sourceStart));
      set(target, targetStart + 8, get(source, sourceStart + 8));
      set(target, targetStart + 16, get(source, sourceStart + 16));
      set(target, targetStart + 24, get(source, sourceStart + 24));
    } else {
      System.arraycopy(source, sourceStart, target, targetStart, length);
    }
  }
}
