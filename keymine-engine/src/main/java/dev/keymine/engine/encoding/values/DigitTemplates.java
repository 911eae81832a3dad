package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;
import java.util.Arrays;

/**
 * Splits text into a template and a number. The number is what the last {@link #MAX_DIGIT_COUNT}
 * digits spell, and the template is the text with those digits set to {@code 0}. The template has
 * its digits where the text has, so the split is reversible: {@code A-017} is {@code A-000} and 17.
 */
public final class DigitTemplates {
  static final int MAX_DIGIT_COUNT = 16;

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
    convertAllFromBcd(numbers, count);
  }

  /**
   * Replaces the values in {@code planes} by their templates, as {@link #splitAll} would. If a
   * value has too many digits, it returns false and leaves the planes undefined.
   */
  public static boolean trySplitPlanes(
      WordPlanes planes, int count, long[] numbers, long[] digitBits) {
    Arrays.fill(numbers, 0, count, 0);
    Arrays.fill(digitBits, 0, count, 0);
    for (int plane = 0; plane < planes.getPlaneCount(); plane++) {
      splitPlane(planes.getPlane(plane), count, numbers, digitBits);
    }
    convertAllFromBcd(numbers, count);
    long maxDigitBits = 0;
    for (int i = 0; i < count; i++) {
      maxDigitBits = Math.max(maxDigitBits, digitBits[i]);
    }
    return maxDigitBits <= 4 * MAX_DIGIT_COUNT;
  }

  /**
   * Splits values of equal length if they all have the template of the first. Only the first is then
   * replaced by its template. Otherwise it returns false and leaves the planes unchanged.
   */
  public static boolean trySplitUniform(WordPlanes planes, int count, long[] numbers) {
    int digitBits = 0;
    for (int plane = 0; plane < planes.getPlaneCount(); plane++) {
      long[] words = planes.getPlane(plane);
      digitBits += Long.bitCount(findDigitNibbles(words[0]));
      if (digitBits > 4 * MAX_DIGIT_COUNT || !hasOneTemplate(words, count)) {
        return false;
      }
    }
    Arrays.fill(numbers, 0, count, 0);
    for (int plane = 0; plane < planes.getPlaneCount(); plane++) {
      long[] words = planes.getPlane(plane);
      long nibbles = findDigitNibbles(words[0]);
      appendAllDigits(words, nibbles, count, numbers);
      words[0] &= ~nibbles;
    }
    convertAllFromBcd(numbers, count);
    return true;
  }

  private static boolean hasOneTemplate(long[] words, int count) {
    long nibbles = findDigitNibbles(words[0]);
    long template = words[0] & ~nibbles;
    // Adding 6 to a digit's nibble carries out of it exactly if it is above 9.
    long sixes = nibbles & 0x0606060606060606L;
    long union = 0;
    for (int i = 0; i < count; i++) {
      long difference = words[i] ^ template;
      union |= difference | (difference + sixes);
    }
    return (union & ~nibbles) == 0;
  }

  private static void appendAllDigits(long[] words, long nibbles, int count, long[] bcds) {
    for (int i = 0; i < count; i++) {
      bcds[i] = appendDigits(bcds[i], words[i], nibbles);
    }
  }

  private static void splitPlane(long[] words, int count, long[] bcds, long[] digitBits) {
    for (int i = 0; i < count; i++) {
      long word = words[i];
      long nibbles = findDigitNibbles(word);
      words[i] = word & ~nibbles;
      bcds[i] = appendDigits(bcds[i], word, nibbles);
      digitBits[i] += Long.bitCount(nibbles);
    }
  }

  private static void convertAllFromBcd(long[] numbers, int count) {
    for (int i = 0; i < count; i++) {
      numbers[i] = convertFromBcd(numbers[i]);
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

  private static long appendDigits(long bcd, long word, long nibbles) {
    return (bcd << Long.bitCount(nibbles))
        | Long.compress(Long.reverseBytes(word), Long.reverseBytes(nibbles));
  }

  private static long convertFromBcd(long bcd) {
    long pairs = bcd - ((bcd >>> 4) & 0x0f0f0f0f0f0f0f0fL) * (16 - 10);
    long quads = pairs - ((pairs >>> 8) & 0x00ff00ff00ff00ffL) * (256 - 100);
    long octets = quads - ((quads >>> 16) & 0x0000ffff0000ffffL) * (65_536 - 10_000);
    return (octets >>> 32) * 100_000_000 + (octets & 0xffffffffL);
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
