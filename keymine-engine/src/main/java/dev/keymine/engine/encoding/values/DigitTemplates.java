package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;

/**
 * Splits text into a template and a number. The number is what the last {@link #MAX_DIGIT_COUNT}
 * digits spell, and the template is the text with those digits set to {@code 0}. The template has
 * its digits where the text has, so the split is reversible: {@code A-017} is {@code A-000} and 17.
 */
public final class DigitTemplates {
  public static final int MAX_DIGIT_COUNT = 16;

  private static final long HIGH_BITS = 0x8080808080808080L;

  private DigitTemplates() {}

  /** Replaces the content of {@code templates}. NULL has the template NULL and the number 0. */
  public static void splitAll(
      ColumnValues.Bytes values, int count, ValueBuffer templates, long[] numbers) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    templates.clear();
    for (int i = 0; i < count; i++) {
      int length = lengths[i];
      int position = templates.allocate(length);
      int start = Words.getReadableStart(starts[i], length);
      numbers[i] = splitValue(data, start, length, templates.getData(), position);
    }
    convertAllFromBcd(numbers, count, MAX_DIGIT_COUNT);
  }

  /**
   * Replaces the values in {@code planes} by their templates, as {@link #splitAll} would. No value
   * has over {@link #MAX_DIGIT_COUNT} bytes.
   */
  public static void splitPlanes(WordPlanes planes, int count, long[] numbers, long[] nibbles) {
    Arrays.fill(numbers, 0, count, 0);
    for (int plane = 0; plane < planes.getPlaneCount(); plane++) {
      long[] words = planes.getPlane(plane);
      findAllDigitNibbles(words, count, nibbles);
      extractDigits(words, nibbles, count, numbers);
    }
    convertAllFromBcd(numbers, count, planes.getPlaneCount() * Long.BYTES);
  }

  private static void findAllDigitNibbles(long[] words, int count, long[] nibbles) {
    for (int i = 0; i < count; i++) {
      nibbles[i] = findDigitNibbles(words[i]);
    }
  }

  private static void extractDigits(long[] words, long[] nibbles, int count, long[] bcds) {
    for (int i = 0; i < count; i++) {
      long word = words[i];
      long digitNibbles = nibbles[i];
      bcds[i] = appendDigits(bcds[i], word, digitNibbles);
      words[i] = word & ~digitNibbles;
    }
  }

  /**
   * Writes the numbers of values that all have {@code length} bytes, if they all have the template
   * of the first. Otherwise it returns false, and {@code numbers} is undefined.
   */
  public static boolean trySplitUniform(
      ColumnValues.Bytes values, int count, int length, long[] numbers) {
    Arrays.fill(numbers, 0, count, 0);
    int digitBits = 0;
    for (int offset = 0; offset < length; offset += Long.BYTES) {
      long mask = Words.getMask(length - offset, 0);
      long first = Words.get(values.data(), values.starts()[0] + offset) & mask;
      digitBits += Long.bitCount(findDigitNibbles(first));
      if (digitBits > 4 * MAX_DIGIT_COUNT
          || !tryAppendDigits(values, count, offset, first, mask, numbers)) {
        return false;
      }
    }
    convertAllFromBcd(numbers, count, digitBits / 4);
    return true;
  }

  /** Returns whether each value's word at {@code offset} has the template of {@code first}. */
  private static boolean tryAppendDigits(
      ColumnValues.Bytes values, int count, int offset, long first, long mask, long[] bcds) {
    byte[] data = values.data();
    int[] starts = values.starts();
    long nibbles = findDigitNibbles(first);
    long template = first & ~nibbles;
    // Adding 6 to a digit's nibble carries out of it exactly if it is above 9.
    long sixes = nibbles & 0x0606060606060606L;
    long union = 0;
    for (int i = 0; i < count; i++) {
      long difference = Words.get(data, starts[i] + offset) ^ template;
      union |= difference | (difference + sixes);
      bcds[i] = appendDigits(bcds[i], difference, nibbles);
    }
    return (union & mask & ~nibbles) == 0;
  }

  /** Converts binary-coded decimals. Each loop is small enough for the compiler to vectorize it. */
  private static void convertAllFromBcd(long[] numbers, int count, int maxDigitCount) {
    for (int i = 0; i < count; i++) {
      long pairs = numbers[i] - ((numbers[i] >>> 4) & 0x0f0f0f0f0f0f0f0fL) * (16 - 10);
      numbers[i] = pairs - ((pairs >>> 8) & 0x00ff00ff00ff00ffL) * (256 - 100);
    }
    for (int i = 0; i < count; i++) {
      numbers[i] -= ((numbers[i] >>> 16) & 0x0000ffff0000ffffL) * (65_536 - 10_000);
    }
    if (maxDigitCount > 8) {
      for (int i = 0; i < count; i++) {
        numbers[i] -= (numbers[i] >>> 32) * ((1L << 32) - 100_000_000);
      }
    }
  }

  /** Writes the template of one value, and returns its number as binary-coded decimal. */
  private static long splitValue(byte[] data, int start, int length, byte[] target, int position) {
    long bcd = 0;
    int digitBits = 0;
    int offset = 0;
    do {
      long first = Words.getMasked(data, start + offset, length - offset, 0);
      long second = Words.getMasked(data, start + offset, length - offset, 1);
      long firstNibbles = findDigitNibbles(first);
      long secondNibbles = findDigitNibbles(second);
      Words.set(target, position + offset, first & ~firstNibbles);
      Words.set(target, position + offset + 8, second & ~secondNibbles);
      bcd = appendDigits(appendDigits(bcd, first, firstNibbles), second, secondNibbles);
      digitBits += Long.bitCount(firstNibbles) + Long.bitCount(secondNibbles);
      offset += 16;
    } while (offset < length);
    for (int i = 0; digitBits > 4 * MAX_DIGIT_COUNT; i++) {
      if (isDigit(data[start + i])) {
        target[position + i] = data[start + i];
        digitBits -= 4;
      }
    }
    return bcd;
  }

  /** Returns 0x0f in each byte of {@code word} that is an ASCII digit. */
  private static long findDigitNibbles(long word) {
    long distances = word ^ 0x3030303030303030L;
    long digits = ~(((distances & ~HIGH_BITS) + 0x7676767676767676L) | distances) & HIGH_BITS;
    return (digits >>> 3) - (digits >>> 7);
  }

  /** Appends the digits that {@code nibbles} selects in {@code word} to a binary-coded decimal. */
  private static long appendDigits(long bcd, long word, long nibbles) {
    return (bcd << Long.bitCount(nibbles))
        | Long.compress(Long.reverseBytes(word), Long.reverseBytes(nibbles));
  }

  /** Writes {@code number} into the template in {@code data}, which restores the value. */
  public static void restoreDigits(byte[] data, int start, int length, long number) {
    long remaining = number;
    for (int i = start + length - 1; remaining != 0; i--) {
      if (isDigit(data[i])) {
        data[i] = (byte) ('0' + remaining % 10);
        remaining /= 10;
      }
    }
  }

  private static boolean isDigit(byte character) {
    return character >= '0' && character <= '9';
  }
}
