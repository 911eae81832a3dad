package dev.keymine.lattice;

import dev.keymine.common.SequentialCompute;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Draws single candidates, in time linear in the cover however many candidates there are. */
public final class CandidateSampler {
  private CandidateSampler() {}

  /**
   * Returns a random minimal subset of {@code allowed} that {@code cover} does not refute as an LHS
   * of {@code rhsBit}, or null if it refutes all of them.
   */
  public static @Nullable ColumnSet drawLhs(
      NegativeCover cover, ColumnSet allowed, int rhsBit, RandomGenerator random) {
    SetMatrix matrix = cover.getMatrix(new SequentialCompute());
    int[] bits = allowed.without(rhsBit).toArray();
    if (isRefuted(matrix, bits, rhsBit)) {
      return null;
    }
    List<Integer> order = new ArrayList<>();
    for (int bit : bits) {
      order.add(bit);
    }
    Collections.shuffle(order, random);
    // Entry i marks the sets that lack rhsBit, and contain the columns from position i on.
    long[][] refutingSets = new long[order.size() + 1][matrix.blockCount];
    long[] keptSets = new long[matrix.blockCount];
    for (int block = 0; block < keptSets.length; block++) {
      keptSets[block] = ColumnSet.maskBelow(matrix.sets[0].length, block);
      refutingSets[order.size()][block] = ~matrix.setsByBit[rhsBit * keptSets.length + block];
    }
    for (int i = order.size() - 1; i >= 0; i--) {
      retainContaining(matrix, refutingSets[i + 1], order.get(i), refutingSets[i]);
    }

    ColumnSet lhs = allowed.retainBelow(0);
    for (int i = 0; i < order.size(); i++) {
      if (intersects(keptSets, refutingSets[i + 1])) {
        lhs = lhs.with(order.get(i));
        retainContaining(matrix, keptSets, order.get(i), keptSets);
      }
    }
    return lhs;
  }

  private static boolean isRefuted(SetMatrix matrix, int[] lhsBits, int rhsBit) {
    int blockCount = matrix.blockCount;
    for (int block = 0; block < blockCount; block++) {
      long sets =
          ColumnSet.maskBelow(matrix.sets[0].length, block)
              & ~matrix.setsByBit[rhsBit * blockCount + block];
      for (int i = 0; i < lhsBits.length && sets != 0; i++) {
        sets &= matrix.setsByBit[lhsBits[i] * blockCount + block];
      }
      if (sets != 0) {
        return true;
      }
    }
    return false;
  }

  private static void retainContaining(SetMatrix matrix, long[] source, int bit, long[] target) {
    for (int block = 0; block < source.length; block++) {
      target[block] = source[block] & matrix.setsByBit[bit * source.length + block];
    }
  }

  private static boolean intersects(long[] first, long[] second) {
    for (int block = 0; block < first.length; block++) {
      if ((first[block] & second[block]) != 0) {
        return true;
      }
    }
    return false;
  }
}
