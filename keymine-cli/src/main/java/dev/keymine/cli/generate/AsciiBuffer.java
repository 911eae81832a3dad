package dev.keymine.cli.generate;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/** A growable byte array with allocation-free number formatting. */
final class AsciiBuffer {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long EIGHT_DIGIT_LIMIT = 100_000_000;

  private byte[] bytes;
  private int length;

  AsciiBuffer(int capacity) {
    bytes = new byte[capacity];
  }

  /** Returns the backing array, which is valid up to {@link #getLength}. */
  byte[] getBytes() {
    return bytes;
  }

  int getLength() {
    return length;
  }

  void truncate(int newLength) {
    length = newLength;
  }

  void append(char character) {
    reserve(1);
    bytes[length++] = (byte) character;
  }

  void append(byte[] source) {
    reserve(source.length);
    System.arraycopy(source, 0, bytes, length, source.length);
    length += source.length;
  }

  /** Appends the {@code count} low bytes of {@code packed}, the lowest first. */
  void appendPacked(long packed, int count) {
    reserve(Long.BYTES);
    LONG_VIEW.set(bytes, length, packed);
    length += count;
  }

  /** Appends a non-negative {@code value}, padded with zeros to {@code minimumWidth} digits. */
  void appendDigits(long value, int minimumWidth) {
    if (value < EIGHT_DIGIT_LIMIT && minimumWidth <= Long.BYTES) {
      appendShortNumber((int) value, minimumWidth);
    } else {
      appendLongNumber(value, minimumWidth);
    }
  }

  private void appendLongNumber(long value, int minimumWidth) {
    appendDigits(value / EIGHT_DIGIT_LIMIT, Math.max(1, minimumWidth - Long.BYTES));
    appendShortNumber((int) (value % EIGHT_DIGIT_LIMIT), Long.BYTES);
  }

  /** Splits up to eight digits into lanes of 32, 16 and then 8 bits, without a branch. */
  private void appendShortNumber(int value, int minimumWidth) {
    long quads = (value / 10_000) | ((long) (value % 10_000) << 32);
    long hundreds = ((quads * 10_486) >>> 20) & 0x0000_007f_0000_007fL;
    long pairs = hundreds | ((quads - hundreds * 100) << 16);
    long tens = ((pairs * 103) >>> 10) & 0x000f_000f_000f_000fL;
    long digits = tens | ((pairs - tens * 10) << 8);
    int zeroCount = Math.min(Long.numberOfTrailingZeros(digits) >> 3, Long.BYTES - minimumWidth);
    appendPacked((digits | 0x3030_3030_3030_3030L) >>> (8 * zeroCount), Long.BYTES - zeroCount);
  }

  private void reserve(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
    }
  }
}
