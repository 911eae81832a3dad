package dev.keymine.engine.incremental.worker;

import dev.keymine.common.Hashes;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.shuffle.worker.RowSelection;

/**
 * A Bloom filter of keys with both bits of a key in one word. It stays in the CPU cache when a hash
 * table of the keys does not. Lookups are thread-safe.
 */
final class KeyFilter {
  /** Between 8 and 16 bits for each key let 2% to 5% of the other keys pass. */
  private static final int KEYS_PER_WORD = 8;

  private final long[] words;

  KeyFilter(int keyCount, MemoryAccount memory) {
    int wordCount = 2 * Integer.highestOneBit(keyCount / KEYS_PER_WORD + 256);
    memory.reserve((long) wordCount * Long.BYTES);
    words = new long[wordCount];
  }

  void addKeys(long[] keys, int count) {
    for (int i = 0; i < count; i++) {
      long hash = Hashes.mixBits(keys[i]);
      words[(int) (hash >>> 32) & (words.length - 1)] |= selectBits(hash);
    }
  }

  /** Removes the flagged rows of {@code selection}, and most whose key was never added. */
  void removeAbsentKeys(RowSelection selection) {
    long[] keys = selection.getKeys();
    boolean[] dropped = selection.getDropped();
    for (int i = 0, count = selection.getRowCount(); i < count; i++) {
      long hash = Hashes.mixBits(keys[i]);
      dropped[i] |= (selectBits(hash) & ~words[(int) (hash >>> 32) & (words.length - 1)]) != 0;
    }
    selection.removeDropped();
  }

  private static long selectBits(long hash) {
    return 1L << hash | 1L << (hash >>> 6);
  }
}
