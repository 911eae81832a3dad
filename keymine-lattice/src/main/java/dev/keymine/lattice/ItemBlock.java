package dev.keymine.lattice;

/**
 * Left-hand sides, each with a set of right-hand sides. Sets are bit sets in word-major layout: bit
 * {@code b} of item {@code i} is in {@code lhs[b / 64][i]}. Bit {@link #KEY_BIT} of a right-hand
 * side stands for the row identity, so it marks the left-hand side as a key.
 */
public record ItemBlock(long[][] lhs, long[][] rhs) {
  public static final int KEY_BIT = 0;

  public int size() {
    return lhs[0].length;
  }

  public int wordCount() {
    return lhs.length;
  }
}
