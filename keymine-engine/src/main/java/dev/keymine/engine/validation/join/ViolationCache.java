package dev.keymine.engine.validation.join;

import dev.keymine.common.Hashes;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A direct-mapped cache of the right-hand sides that pairs of rows may violate. Agree sets that
 * differ only in the <em>assumed</em> columns share an entry. Thread-safe; an evicted set is only
 * examined again.
 */
final class ViolationCache {
  /** What {@link #findViolated} returns for an absent set. */
  static final long ABSENT = -1;

  /**
   * An entry is the complement of a set and, in {@link #valueMask}, of its violated columns. An
   * empty slot thus says that a pair that agrees on everything else may violate anything.
   */
  private final AtomicLongArray slots;

  private final int slotShift;

  /** The assumed columns, and bit 0 for any other right-hand side. */
  private final long valueMask;

  ViolationCache(int slotBits, long assumedColumns) {
    slots = new AtomicLongArray(1 << slotBits);
    slotShift = Long.SIZE - slotBits;
    valueMask = assumedColumns | 1;
  }

  /** Returns what was put for {@code set}, which has no assumed column, or {@link #ABSENT}. */
  long findViolated(long set) {
    long violated = ~slots.getOpaque(getSlot(set)) ^ set;
    return (violated & ~valueMask) == 0 ? violated : ABSENT;
  }

  /** {@code violated} has only assumed columns and bit 0. */
  void putViolated(long set, long violated) {
    slots.setOpaque(getSlot(set), ~(set | violated));
  }

  private int getSlot(long set) {
    return (int) (Hashes.addWord(0, set) >>> slotShift);
  }
}
