package dev.keymine.testing.warehouse.values;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** A growable byte buffer. Callers use {@link #reserveBytes} before they append. */
public final class CsvBuffer {
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);
  private static final long ASCII_ZEROS = 0x3030303030303030L;
  private static final long EIGHT_DIGIT_BOUND = 100_000_000;

  private byte[] bytes = new byte[1 << 16];
  private int length;

  public void reserveBytes(int byteCount) {
    if (length + byteCount > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + byteCount));
    }
  }

  public void appendCharacter(char character) {
    bytes[length++] = (byte) character;
  }

  public void appendBytes(byte[] source) {
    System.arraycopy(source, 0, bytes, length, source.length);
    length += source.length;
  }

  /** Appends a copy of {@code byteCount} bytes that start at {@code offset} in this buffer. */
  public void appendCopy(int offset, int byteCount) {
    for (int copied = 0; copied < byteCount; copied += Long.BYTES) {
      LONG_VIEW.set(bytes, length + copied, (long) LONG_VIEW.get(bytes, offset + copied));
    }
    length += byteCount;
  }

  /** Appends a non-negative {@code value}, padded with zeros to {@code minimumDigitCount}. */
  public void appendDecimal(long value, int minimumDigitCount) {
    if (value >= EIGHT_DIGIT_BOUND || minimumDigitCount > 8) {
      appendDecimal(value / EIGHT_DIGIT_BOUND, Math.max(1, minimumDigitCount - 8));
      appendDecimal(value % EIGHT_DIGIT_BOUND, 8);
      return;
    }
    // Splits 8 digits into lanes of 4, 2 and 1 digits. The multiplications divide each lane by 100
    // and 10.
    long quads = (value / 10_000) << 32 | value % 10_000;
    long hundreds = (quads * 10_486) >>> 20 & 0x0000007F0000007FL;
    long pairs = hundreds << 16 | quads - 100 * hundreds;
    long tens = (pairs * 103) >>> 10 & 0x000F000F000F000FL;
    long digits = tens << 8 | pairs - 10 * tens;
    appendLowBytes(
        digits | ASCII_ZEROS,
        Math.max(minimumDigitCount, 8 - Long.numberOfLeadingZeros(digits) / 8));
  }

  /** Appends the low {@code digitCount} hexadecimal digits of {@code value}. */
  public void appendHex(long value, int digitCount) {
    if (digitCount > 8) {
      appendHex(value >>> 32, digitCount - 8);
    }
    long digits = (value << 16 & 0x0000FFFF00000000L) | (value & 0xFFFF);
    digits = (digits << 8 | digits) & 0x00FF00FF00FF00FFL;
    digits = (digits << 4 | digits) & 0x0F0F0F0F0F0F0F0FL;
    long isLetter = (digits + 0x0606060606060606L) >>> 4 & 0x0101010101010101L;
    appendLowBytes(digits + ASCII_ZEROS + isLetter * ('a' - '0' - 10), Math.min(8, digitCount));
  }

  /**
   * Appends a word of 1 to 8 non-zero bytes, packed big-endian into the low bytes of {@code word}.
   */
  public void appendPackedWord(long word) {
    appendLowBytes(word, 8 - Long.numberOfLeadingZeros(word) / 8);
  }

  public int getLength() {
    return length;
  }

  public void clear() {
    length = 0;
  }

  /** Returns the value of the one field that this buffer holds. */
  public byte[] copyUnquotedField() {
    return bytes[0] == '"'
        ? Formats.encodeText(
            new String(bytes, 1, length - 2, StandardCharsets.UTF_8).replace("\"\"", "\""))
        : Arrays.copyOf(bytes, length);
  }

  public ByteBuffer toByteBuffer() {
    return ByteBuffer.wrap(bytes, 0, length);
  }

  /** Always stores 8 bytes. Later appends overwrite those beyond {@code byteCount}. */
  private void appendLowBytes(long value, int byteCount) {
    LONG_VIEW.set(bytes, length, value << (64 - 8 * byteCount));
    length += byteCount;
  }
}
