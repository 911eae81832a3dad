package dev.keymine.engine.validation.trie;

import dev.keymine.common.Hashes;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.ItemBlock;
import java.util.concurrent.atomic.AtomicLongArray;

/**
 * A direct-mapped cache of the one-word agree sets that a round has tested against all of its
 * candidates. Thread-safe; an evicted set is only tested again.
 */
final class AgreeSetCache {
  /**
   * The most columns for which agree sets are cached. With more, two pairs rarely have the same
   * set.
   */
  private static final int MAX_COLUMN_COUNT = 24;

  /** Each entry has the key bit, which no agree set has, so that 0 marks an empty slot. */
  private final AtomicLongArray slots;

  private final int slotShift;

  AgreeSetCache(ValidateRows.Task task, int maxSlotBits) {
    int slotBits = Math.min(task.sentColumns().size() + 2, maxSlotBits);
    slots = new AtomicLongArray(1 << slotBits);
    slotShift = Long.SIZE - slotBits;
  }

  static boolean supportsTask(ValidateRows.Task task) {
    return task.candidates().wordCount() == 1 && task.sentColumns().size() <= MAX_COLUMN_COUNT;
  }

  /** Adds {@code agreeSet}, and returns whether it was absent. The caller must then test it. */
  boolean add(long agreeSet) {
    long entry = agreeSet | 1L << ItemBlock.KEY_BIT;
    int slot = (int) ((entry * Hashes.MULTIPLIER) >>> slotShift);
    if (slots.getOpaque(slot) == entry) {
      return false;
    }
    slots.setOpaque(slot, entry);
    return true;
  }
}
