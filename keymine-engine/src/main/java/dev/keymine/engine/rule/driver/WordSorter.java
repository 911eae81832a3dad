package dev.keymine.engine.rule.driver;

import java.util.Arrays;

/**
 * Sorts byte strings in unsigned order, a few bytes at a time, as primitive words. Each string is
 * then read once for each level, and not for each comparison, which would miss the CPU cache.
 */
final class WordSorter {
  private static final int MIN_RECORD_COUNT = 32;

  /** Strings that agree on this many bytes are compared, which bounds the recursion. */
  private static final int MAX_OFFSET = 128;

  /** A word has these bytes of a string, and then the string's index. */
  private static final int KEY_BYTES = 4;

  private WordSorter() {}

  static void sortRecords(byte[][] records) {
    sortRange(records, 0, records.length, 0);
  }

  /** The records of the range agree before {@code offset}, if they are padded with zeros. */
  private static void sortRange(byte[][] records, int start, int end, int offset) {
    if (end - start < MIN_RECORD_COUNT || offset >= MAX_OFFSET) {
      Arrays.sort(records, start, end, Arrays::compareUnsigned);
      return;
    }
    byte[][] unsorted = Arrays.copyOfRange(records, start, end);
    long[] words = new long[unsorted.length];
    for (int i = 0; i < words.length; i++) {
      words[i] = ((readKey(unsorted[i], offset) << Integer.SIZE) | i) ^ Long.MIN_VALUE;
    }
    Arrays.sort(words);
    for (int i = 0; i < words.length; i++) {
      records[start + i] = unsorted[(int) words[i]];
    }
    int tieStart = 0;
    for (int i = 1; i <= words.length; i++) {
      if (i == words.length || (words[i] ^ words[tieStart]) >>> Integer.SIZE != 0) {
        sortRange(records, start + tieStart, start + i, offset + KEY_BYTES);
        tieStart = i;
      }
    }
  }

  private static long readKey(byte[] record, int offset) {
    long key = 0;
    for (int i = offset; i < offset + KEY_BYTES; i++) {
      key = (key << Byte.SIZE) | (i < record.length ? record[i] & 0xff : 0);
    }
    return key;
  }
}
