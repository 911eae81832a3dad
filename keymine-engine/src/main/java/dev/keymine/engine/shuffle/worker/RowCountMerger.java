package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Hashes;
import dev.keymine.kernel.record.RecordLayout;

/** Merges the equal records of one chunk, and writes their number into the row count field. */
final class RowCountMerger {
  private static final long COUNT_MASK = RecordLayout.createMask(RecordLayout.ROW_COUNT_BITS);

  private RowCountMerger() {}

  /** Compacts a range of word-major records, and returns its new end. */
  static int removeRepeats(long[][] words, short[] ranges, int start, int end) {
    // A slot holds one more than the index of a kept record.
    int[] slots = new int[Integer.highestOneBit(end - start + 1) * 4];
    int keptEnd = start;
    for (int i = start; i < end; i++) {
      long hash = 0;
      for (long[] word : words) {
        hash = Hashes.mixBits(hash ^ word[i]);
      }
      int slot = (int) hash & (slots.length - 1);
      while (slots[slot] != 0 && !areEqual(words, slots[slot] - 1, i)) {
        slot = (slot + 1) & (slots.length - 1);
      }
      if (slots[slot] == 0) {
        for (long[] word : words) {
          word[keptEnd] = word[i];
        }
        ranges[keptEnd] = ranges[i];
        slots[slot] = ++keptEnd;
      }
      words[0][slots[slot] - 1]++;
    }
    return keptEnd;
  }

  private static boolean areEqual(long[][] words, int first, int second) {
    long difference = (words[0][first] ^ words[0][second]) & ~COUNT_MASK;
    for (int w = 1; w < words.length; w++) {
      difference |= words[w][first] ^ words[w][second];
    }
    return difference == 0;
  }
}
