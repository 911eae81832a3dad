package dev.keymine.cli.generate;

/** Stateless pseudorandom functions, so that a row depends on its index alone. */
public final class Mixing {
  private static final long FIRST_MULTIPLIER = 0xbf58476d1ce4e5b9L;
  private static final long SECOND_MULTIPLIER = 0x94d049bb133111ebL;
  private static final long GOLDEN_GAMMA = 0x9e3779b97f4a7c15L;

  private Mixing() {}

  /** Hashes {@code value}; for a fixed {@code seed} it is a bijection (SplitMix64's finalizer). */
  public static long hash(long seed, long value) {
    long bits = seed + value * GOLDEN_GAMMA;
    bits = (bits ^ (bits >>> 30)) * FIRST_MULTIPLIER;
    bits = (bits ^ (bits >>> 27)) * SECOND_MULTIPLIER;
    return bits ^ (bits >>> 31);
  }

  /** Applies to {@code value} the permutation of {@code [0, size)} that {@code seed} selects. */
  static long permuteValue(long seed, long value, long size) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros((size - 1) | 1);
    long mask = -1L >>> -bitCount;
    int shift = (bitCount + 1) / 2;
    long bits = value;
    // Each step is a bijection on bitCount bits; cycle walking restricts it to [0, size).
    do {
      bits = ((bits + seed) * FIRST_MULTIPLIER) & mask;
      bits = (((bits ^ (bits >>> shift)) + (seed >>> 21)) * SECOND_MULTIPLIER) & mask;
      bits = (((bits ^ (bits >>> shift)) + (seed >>> 42)) * GOLDEN_GAMMA) & mask;
      bits ^= bits >>> shift;
    } while (bits >= size);
    return bits;
  }
}
