package dev.keymine.engine.search.witness.worker;

import dev.keymine.common.Hashes;
import java.util.Arrays;

/** Groups equal hashes. */
final class HashGrouper {
  private static final int BATCH_SIZE = 512;
  private static final int MIN_PRELOADED_COUNT = 1 << 16;

  private HashGrouper() {}

  static int getSlotCount(int count) {
    return Integer.highestOneBit(count + count / 2 + 1) * 2;
  }

  /**
   * Writes, for each of the first {@code count} hashes, the first index with the same hash.
   *
   * @param slots a buffer of at least {@link #getSlotCount} elements
   */
  static void findFirstIndexes(long[] hashes, int count, int[] slots, int[] firstIndexes) {
    int mask = getSlotCount(count) - 1;
    int shift = Long.numberOfLeadingZeros(mask);
    Arrays.fill(slots, 0, mask + 1, 0);
    for (int start = 0; start < count; start += BATCH_SIZE) {
      int end = Math.min(count, start + BATCH_SIZE);
      if (count >= MIN_PRELOADED_COUNT) {
        preloadSlots(hashes, start, end, slots, shift, firstIndexes);
      }
      insertHashes(hashes, start, end, slots, shift, firstIndexes);
    }
  }

  /** These loads are independent, so their cache misses overlap. */
  private static void preloadSlots(
      long[] hashes, int start, int end, int[] slots, int shift, int[] scratch) {
    for (int i = start; i < end; i++) {
      scratch[i] = slots[(int) (Hashes.addWord(0, hashes[i]) >>> shift)];
    }
  }

  private static void insertHashes(
      long[] hashes, int start, int end, int[] slots, int shift, int[] firstIndexes) {
    int mask = (int) (-1L >>> shift);
    // A slot holds one more than an index. Its free high bits hold hash bits, which saves a miss.
    for (int i = start; i < end; i++) {
      long mixed = Hashes.addWord(0, hashes[i]);
      int tag = (int) (mixed >>> 8) & ~mask;
      int slot = (int) (mixed >>> shift);
      while (slots[slot] != 0
          && ((slots[slot] & ~mask) != tag || hashes[(slots[slot] & mask) - 1] != hashes[i])) {
        slot = (slot + 1) & mask;
      }
      if (slots[slot] == 0) {
        slots[slot] = tag | (i + 1);
      }
      firstIndexes[i] = (slots[slot] & mask) - 1;
    }
  }
}
