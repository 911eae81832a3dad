package dev.keymine.common;

import java.util.Arrays;

/** Builds canonical Huffman codes of a limited length, as RFC 1951 defines them. */
public final class PrefixCodes {
  private static final int SYMBOL_BITS = 9;

  private PrefixCodes() {}

  /**
   * Returns the length of each symbol's code, which is 0 for a count of 0. The code is complete.
   *
   * @param counts of at most 512 symbols. At least 2 and at most {@code 2^maxLength} are positive
   */
  public static byte[] computeLengths(long[] counts, int maxLength) {
    long[] leaves = new long[counts.length];
    int leafCount = 0;
    long totalCount = 0;
    for (int symbol = 0; symbol < counts.length; symbol++) {
      leaves[leafCount] = counts[symbol] << SYMBOL_BITS | symbol;
      leafCount += Long.signum(counts[symbol]);
      totalCount += counts[symbol];
    }
    Arrays.sort(leaves, 0, leafCount);
    int[] depths;
    long minWeight = 1 + (totalCount >> maxLength);
    do {
      depths = computeDepths(leaves, leafCount, minWeight);
      minWeight *= 2;
    } while (depths[0] > maxLength);
    byte[] lengths = new byte[counts.length];
    for (int i = 0; i < leafCount; i++) {
      lengths[(int) leaves[i] & ((1 << SYMBOL_BITS) - 1)] = (byte) depths[i];
    }
    return lengths;
  }

  /** Returns for each symbol its code, with the first bit lowest, above a byte with its length. */
  public static int[] createEntries(byte[] lengths) {
    int[] nextCodes = new int[Integer.SIZE];
    for (byte length : lengths) {
      nextCodes[length + 1]++;
    }
    nextCodes[1] = 0;
    for (int length = 2; length < nextCodes.length; length++) {
      nextCodes[length] = (nextCodes[length - 1] + nextCodes[length]) << 1;
    }
    int[] entries = new int[lengths.length];
    for (int symbol = 0; symbol < lengths.length; symbol++) {
      int length = lengths[symbol];
      if (length > 0) {
        entries[symbol] = Integer.reverse(nextCodes[length]++) >>> -length << Byte.SIZE | length;
      }
    }
    return entries;
  }

  /** Returns the depths of the ascending {@code leaves}, of which the first is the deepest. */
  private static int[] computeDepths(long[] leaves, int leafCount, long minWeight) {
    long[] weights = new long[2 * leafCount - 1];
    for (int i = 0; i < leafCount; i++) {
      weights[i] = Math.max(minWeight, leaves[i] >>> SYMBOL_BITS);
    }
    // The inner nodes follow the leaves, and are ascending too.
    int[] parents = new int[weights.length];
    int leaf = 0;
    int inner = leafCount;
    for (int node = leafCount; node < weights.length; node++) {
      for (int i = 0; i < 2; i++) {
        boolean takesLeaf = leaf < leafCount && (inner == node || weights[leaf] <= weights[inner]);
        int child = takesLeaf ? leaf++ : inner++;
        parents[child] = node;
        weights[node] += weights[child];
      }
    }
    int[] depths = new int[weights.length];
    for (int node = weights.length - 2; node >= 0; node--) {
      depths[node] = depths[parents[node]] + 1;
    }
    return depths;
  }
}
