package dev.keymine.engine.incremental.protocol;

import dev.keymine.common.Hashes;

/**
 * A Bloom filter with all bits of a key in one word. It can only prove that a key is absent, so a
 * collision costs time and changes no result.
 */
public record KeyFilter(long[] words) {
  /** About 2% of the absent keys pass. */
  public static final int BITS_PER_KEY = 10;

  public static KeyFilter create(long[] keys) {
    KeyFilter filter =
        new KeyFilter(new long[(int) ((long) keys.length * BITS_PER_KEY / Long.SIZE) + 1]);
    for (long key : keys) {
      long hash = Hashes.mixBits(~key);
      filter.words[filter.getWordIndex(hash)] |= selectBits(hash);
    }
    return filter;
  }

  public boolean mayContain(long key) {
    long hash = Hashes.mixBits(~key);
    return (selectBits(hash) & ~words[getWordIndex(hash)]) == 0;
  }

  public long getSizeBytes() {
    return (long) words.length * Long.BYTES;
  }

  private int getWordIndex(long hash) {
    return (int) (((hash >>> 32) * words.length) >>> 32);
  }

  private static long selectBits(long hash) {
    return 1L << hash | 1L << (hash >>> 6) | 1L << (hash >>> 12) | 1L << (hash >>> 18);
  }
}
