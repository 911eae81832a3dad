package dev.keymine.engine.incremental.driver;

import dev.keymine.common.Hashes;

/** A hash index of a word-major list of sets or digests. Lookups are thread-safe. */
final class SetIndex {
  private final long[][] sets;

  /** One more than the index of a set, or 0 for an empty slot. */
  private final int[] slots;

  SetIndex(long[][] sets) {
    this.sets = sets;
    slots = new int[Math.toIntExact(2L * sets[0].length + 1)];
    for (int i = 0; i < sets[0].length; i++) {
      slots[findSlot(sets, i)] = i + 1;
    }
  }

  /** Returns the index of the last set that equals set {@code index} of {@code others}, or -1. */
  int findSet(long[][] others, int index) {
    return slots[findSlot(others, index)] - 1;
  }

  private int findSlot(long[][] others, int index) {
    long hash = 0;
    for (long[] words : others) {
      hash = Hashes.mixBits(hash ^ words[index]);
    }
    int slot = (int) (((hash >>> 32) * slots.length) >>> 32);
    while (slots[slot] != 0 && !isEqual(slots[slot] - 1, others, index)) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  private boolean isEqual(int setIndex, long[][] others, int index) {
    long difference = 0;
    for (int w = 0; w < sets.length; w++) {
      difference |= sets[w][setIndex] ^ others[w][index];
    }
    return difference == 0;
  }
}
