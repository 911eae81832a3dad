package dev.keymine.engine.encoding.values;

import dev.keymine.storage.spi.ColumnValues;

/**
 * The hash of a byte string, which routes values and selects table slots. It never decides
 * equality. Saved dictionaries are partitioned by it, so it is part of the cache format.
 */
public record ValueHasher(long mask) {
  private static final long FIRST_SEED = 0xa0761d6478bd642fL;
  private static final long SECOND_SEED = 0xe7037ed1a0b428dbL;
  private static final long SPREAD_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Returns a hasher with at most {@code 2^hashBits} different hashes. */
  public static ValueHasher withBits(int hashBits) {
    return new ValueHasher(-1L >>> (Long.SIZE - hashBits));
  }

  /** Hashes one value, or NULL if {@code length} is -1. */
  public long hash(byte[] data, int start, int length) {
    long state = length * SPREAD_MULTIPLIER;
    int position = start;
    int remaining = length;
    if (length > Words.PADDING_BYTES) {
      int prefixBytes = (length - 1) & -Words.PADDING_BYTES;
      state = hashPrefix(data, start, start + prefixBytes, state);
      position += prefixBytes;
      remaining -= prefixBytes;
    }
    state =
        mixStep(
            state,
            Words.getMaskedShort(data, position, remaining, 0),
            Words.getMaskedShort(data, position, remaining, 1),
            Words.getMaskedShort(data, position, remaining, 2),
            Words.getMaskedShort(data, position, remaining, 3));
    long spread = (state & mask) * SPREAD_MULTIPLIER;
    return spread ^ (spread >>> 32);
  }

  private static long hashPrefix(byte[] data, int start, int end, long initialState) {
    long state = initialState;
    for (int i = start; i < end; i += Words.PADDING_BYTES) {
      state =
          mixStep(
              state,
              Words.get(data, i),
              Words.get(data, i + 8),
              Words.get(data, i + 16),
              Words.get(data, i + 24));
    }
    return state;
  }

  private static long mixStep(long state, long first, long second, long third, long fourth) {
    return mixWords(first, second ^ state) + Long.rotateLeft(mixWords(third, fourth), 29);
  }

  private static long mixWords(long first, long second) {
    long left = first ^ FIRST_SEED;
    long right = second ^ SECOND_SEED;
    return (left * right) ^ Math.multiplyHigh(left, right);
  }

  /** Writes the low half of the hash of value {@code i} to {@code hashes[i]}. */
  public void hashAll(ColumnValues.Bytes values, int count, int[] hashes) {
    byte[] data = values.data();
    int[] starts = values.starts();
    int[] lengths = values.lengths();
    for (int i = 0; i < count; i++) {
      int length = lengths[i];
      hashes[i] = (int) hash(data, Words.getReadableStart(starts[i], length), length);
    }
  }
}
