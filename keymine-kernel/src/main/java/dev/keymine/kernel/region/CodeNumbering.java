package dev.keymine.kernel.region;

import dev.keymine.common.Hashes;

/**
 * Gives the first distinct codes of a column consecutive {@link BitPlanes planes}, so that no two
 * of them share one. Not thread-safe.
 */
final class CodeNumbering {
  private static final int TABLE_BITS = BitPlanes.MAX_SLOT_BITS + 3;

  // A hash table, in which a free slot has plane 0.
  private final long[] keys = new long[1 << TABLE_BITS];
  private final char[] planes = new char[keys.length];

  private final int[] usedSlots = new int[(1 << BitPlanes.MAX_SLOT_BITS) + 1];
  private int count;
  private int firstPlane;
  private int maxCount;

  // A later code gets one of the planes from this one on, by the bits of its slot in this mask.
  private int firstOverflowPlane;
  private int overflowMask;

  int getCount() {
    return count;
  }

  /** Forgets all codes. Those after the next {@code maxCount}, a power of two, share the planes. */
  void restart(int firstPlane, int maxCount) {
    this.firstPlane = firstPlane;
    this.maxCount = maxCount;
    firstOverflowPlane = firstPlane;
    overflowMask = maxCount - 1;
    for (; count > 0; count--) {
      planes[usedSlots[count - 1]] = 0;
    }
  }

  /** Gives those later codes {@code plane} instead, until the next restart. */
  void setOverflowPlane(int plane) {
    firstOverflowPlane = plane;
    overflowMask = 0;
  }

  /**
   * Writes the planes of {@code size} {@code codes} to {@code target} from {@code start} on. Only a
   * collision takes a branch, since whether a code is new cannot be predicted.
   */
  void findPlanes(long[] codes, int size, char[] target, int start) {
    int usedCount = count;
    for (int i = 0; i < size; i++) {
      long code = codes[i];
      int slot = (int) ((code * Hashes.MULTIPLIER) >>> -TABLE_BITS);
      if (hasOtherCode(slot, code)) {
        slot = findNextSlot(slot, code);
      }
      int plane = planes[slot];
      int added = ((plane - 1) & (usedCount - maxCount)) >> 31;
      plane |= (firstPlane + usedCount * BitPlanes.TILE_WORD_COUNT) & added;
      planes[slot] = (char) plane;
      keys[slot] = code;
      usedSlots[usedCount] = slot;
      usedCount -= added;
      int overflowPlane = firstOverflowPlane + (slot & overflowMask) * BitPlanes.TILE_WORD_COUNT;
      target[start + i] = (char) (plane | (overflowPlane & (plane - 1) >> 31));
    }
    count = usedCount;
  }

  private boolean hasOtherCode(int slot, long code) {
    return ((keys[slot] ^ code) & -planes[slot] >> 31) != 0;
  }

  private int findNextSlot(int firstSlot, long code) {
    int slot = firstSlot;
    while (hasOtherCode(slot, code)) {
      slot = (slot + 1) & (keys.length - 1);
    }
    return slot;
  }
}
