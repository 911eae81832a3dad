package dev.keymine.engine.shuffle.worker;

import dev.keymine.common.Hashes;

/** An immutable map from distinct tuples of longs to their positions in column-major arrays. */
public final class TupleIndex {
  private final long[][] columns;

  /** One more than the position of a tuple, or 0 for an empty slot. */
  private final int[] slots;

  /** {@code slotCount} must exceed {@code tupleCount}. */
  public TupleIndex(long[][] columns, int tupleCount, int slotCount) {
    this.columns = columns;
    slots = new int[slotCount];
    for (int i = 0; i < tupleCount; i++) {
      slots[findSlot(columns, i)] = i + 1;
    }
  }

  /** Returns the position of the tuple at {@code index} of {@code others}, or -1. */
  public int findTuple(long[][] others, int index) {
    return slots[findSlot(others, index)] - 1;
  }

  private int findSlot(long[][] others, int index) {
    long hash = 0;
    for (long[] column : others) {
      hash = Hashes.mixBits(hash ^ column[index]);
    }
    int slot = (int) (((hash >>> 32) * slots.length) >>> 32);
    while (slots[slot] != 0 && !isEqual(slots[slot] - 1, others, index)) {
      slot = slot + 1 == slots.length ? 0 : slot + 1;
    }
    return slot;
  }

  private boolean isEqual(int position, long[][] others, int index) {
    long difference = 0;
    for (int i = 0; i < columns.length; i++) {
      difference |= columns[i][position] ^ others[i][index];
    }
    return difference == 0;
  }
}
