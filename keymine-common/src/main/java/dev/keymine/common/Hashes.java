package dev.keymine.common;

/** Hashing of 64-bit words, for hash tables and for routing. No hash decides equality. */
public final class Hashes {
  /** 2^64 divided by the golden ratio. The high bits of a word times this are a table slot. */
  public static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Another odd multiplier, for a second step or a second word. */
  public static final long SECOND_MULTIPLIER = 0xBF58476D1CE4E5B9L;

  private Hashes() {}

  /** A bijection in which every bit of {@code value} affects every bit of the result. */
  public static long mixBits(long value) {
    long mixed = (value ^ value >>> 32) * MULTIPLIER;
    mixed = (mixed ^ mixed >>> 29) * SECOND_MULTIPLIER;
    return mixed ^ mixed >>> 32;
  }

  /**
   * Adds {@code word} to {@code hash}, which starts at 0. Only the high bits of the result are well
   * mixed.
   */
  public static long addWord(long hash, long word) {
    return (hash ^ word ^ word >>> 29) * MULTIPLIER;
  }
}
