package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Hashes;

/** An immutable map from distinct longs to their positions in an array. */
public final class LongIndex {
  private final long[] keys;
  private final int[] slots;

  public LongIndex(long[] keys) {
    this.keys = keys;
    // Nearly all lookups miss, so the table is sparse enough for a miss to be one probe.
    this.slots = new int[Integer.highestOneBit(keys.length + 64) * 32];
    for (int i = 0; i < keys.length; i++) {
      slots[findSlot(keys[i])] = i + 1;
    }
  }

  /** Returns the position of {@code key}, or -1. */
  public int find(long key) {
    return slots[findSlot(key)] - 1;
  }

  private int findSlot(long key) {
    int slot = (int) Hashes.mixBits(key) & (slots.length - 1);
    while (slots[slot] != 0 && keys[slots[slot] - 1] != key) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
