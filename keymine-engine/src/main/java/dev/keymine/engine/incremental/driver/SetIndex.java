package dev.keymine.engine.incremental.driver;

import dev.keymine.common.Hashes;

/** A hash index of a word-major list of sets . Lookups are thread-safe. */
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

  /**
   * Sets {@code marks} at the index of a set that equals each of {@code others}, if there is one.
   */
  void markSets(long[][] others, boolean[] marks) {
    for (int i = 0; i < others[0].length; i++) {
      int slot = slots[findSlot(others, i)];
      if (slot > 0) {
        marks[slot - 1] = true;
      }
    }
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
