package dev.keymine.testing.warehouse.values;

/** Stateless pseudorandom functions. */
public final class Hashing {
  private Hashing() {}

  /** A bijection on 64-bit values: the SplitMix64 finalizer. */
  public static long mixBits(long value) {
    value = (value ^ value >>> 30) * 0xBF58476D1CE4E5B9L;
    value = (value ^ value >>> 27) * 0x94D049BB133111EBL;
    return value ^ value >>> 31;
  }

  /** For a fixed {@code salt}, a bijection of {@code value}. */
  public static long hashValue(long salt, long value) {
    return mixBits(mixBits(salt) + (value + 1) * 0x9E3779B97F4A7C15L);
  }

  /** Maps a uniform {@code hash} to [0, 1). */
  public static double toFraction(long hash) {
    return (hash >>> 11) * 0x1.0p-53;
  }

  /** Maps a uniform {@code hash} to [0, bound). */
  public static long toRange(long hash, long bound) {
    return Math.unsignedMultiplyHigh(hash, bound);
  }

  /** A permutation of [0, size): multiply-xorshift rounds with cycle walking. */
  public static long permuteIndex(long salt, long index, long size) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(size - 1);
    long mask = (1L << bitCount) - 1;
    int shift = bitCount / 2 + 1;
    do {
      index = index * 0xBF58476D1CE4E5B9L + salt & mask;
      index ^= index >>> shift;
      index = index * 0x94D049BB133111EBL + (salt >>> 21) & mask;
      index ^= index >>> shift;
      index = index * 0x9E3779B97F4A7C15L + (salt >>> 42) & mask;
      index ^= index >>> shift;
    } while (index >= size);
    return index;
  }
}
