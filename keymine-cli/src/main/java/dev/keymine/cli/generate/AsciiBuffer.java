package dev.keymine.cli.generate;

import java.util.Arrays;

/** A growable byte array with allocation-free number formatting. */
final class AsciiBuffer {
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

  void append(byte[] source, int count) {
    reserve(count);
    System.arraycopy(source, 0, bytes, length, count);
    length += count;
  }

  /** Appends a non-negative {@code value}, padded with zeros to {@code minimumWidth} digits. */
  void appendDigits(long value, int minimumWidth) {
    int width = 1;
    for (long limit = 10; width < 19 && value >= limit; limit *= 10) {
      width++;
    }
    width = Math.max(width, minimumWidth);
    reserve(width);
    long remainder = value;
    for (int i = length + width - 1; i >= length; i--) {
      long quotient = remainder / 10;
      bytes[i] = (byte) ('0' + remainder - quotient * 10);
      remainder = quotient;
    }
    length += width;
  }

  private void reserve(int count) {
    if (length + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, 2 * (length + count));
    }
  }
}
