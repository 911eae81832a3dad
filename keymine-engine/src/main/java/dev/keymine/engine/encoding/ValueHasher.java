package dev.keymine.engine.encoding;

import dev.keymine.storage.ColumnValues;

/** The hash that routes values and selects table slots. It never decides equality. */
record ValueHasher(long mask) {
  private static final long FIRST_SEED = 0xa0761d6478bd642fL;
  private static final long SECOND_SEED = 0xe7037ed1a0b428dbL;
  private static final long SPREAD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Returns a hasher with at most {@code 2^hashBits} different hashes. */
  static ValueHasher withBits(int hashBits) {
    return new ValueHasher(-1L >>> (Long.SIZE - hashBits));
  }

  /** Hashes one value, or NULL if {@code length} is -1. */
  long hash(byte[] data, int start, int length) {
    long state = length * SPREAD_MULTIPLIER;
    int offset = 0;
    do {
      long first = Words.get(data, start + offset) & Words.getMask(length - offset);
      long second = Words.get(data, start + offset + 8) & Words.getMask(length - offset - 8);
      first ^= FIRST_SEED;
      second ^= SECOND_SEED ^ state;
      state = (first * second) ^ Math.multiplyHigh(first, second);
      offset += 16;
    } while (offset < length);
    long spread = (state & mask) * SPREAD_MULTIPLIER;
    return spread ^ (spread >>> 32);
  }

  /** Writes the low half of the hash of value {@code i} to {@code hashes[i]}. */
  void hashAll(ColumnValues.Bytes values, int count, int[] hashes) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    for (int i = 0; i < count; i++) {
      int length = lengths[i];
      hashes[i] = (int) hash(data, Words.getReadableStart(starts[i], length), length);
    }
  }
}
