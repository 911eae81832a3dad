package dev.keymine.lattice;

import java.util.List;

/**
 * How surprising it is that two rows agree on each column, given that they agree on the columns
 * that it determines. Weights steer the validation, and any values give the same result.
 *
 * @param weights by bit, in units of half a bit, each below {@code 1 << PLANE_COUNT}
 * @param closures by bit, the column itself and the lower columns that it is verified to determine
 * @param planes {@code planes[w * PLANE_COUNT + b]} is word {@code w} of the set of columns whose
 *     weight has bit {@code b}
 */
public record ColumnWeights(int[] weights, List<ColumnSet> closures, long[] planes) {
  public static final int PLANE_COUNT = 5;

  /** Each has at most two bits set, because each bit costs the pair scan one adder input. */
  private static final int[] LEVELS = {1, 2, 3, 4, 5, 6, 8, 9, 10, 12, 16, 18, 20, 24};

  /**
   * Derives weights from {@code selectivityBits}: by bit, -log2 of the chance that two rows agree.
   */
  public static ColumnWeights create(double[] selectivityBits, List<ColumnSet> closures) {
    int[] weights = new int[selectivityBits.length];
    double[] conditionalBits = selectivityBits.clone();
    long[] planes = new long[closures.getFirst().words().length * PLANE_COUNT];
    for (int bit = 1; bit < weights.length; bit++) {
      for (int determined : closures.get(bit).without(bit).toArray()) {
        conditionalBits[bit] = Math.max(0, conditionalBits[bit] - conditionalBits[determined]);
      }
      weights[bit] = toWeight(conditionalBits[bit]);
      for (int plane = 0; plane < PLANE_COUNT; plane++) {
        planes[(bit >>> 6) * PLANE_COUNT + plane] |= (weights[bit] >>> plane & 1L) << bit;
      }
    }
    return new ColumnWeights(weights, closures, planes);
  }

  /** Returns the weight that is nearest to a surprisal of {@code bits}. */
  public static int toWeight(double bits) {
    int weight = LEVELS[0];
    for (int level : LEVELS) {
      weight = level + weight < 4 * bits ? level : weight;
    }
    return weight;
  }

  /** Returns the chance that two rows agree on columns of a total {@code weight}. */
  public static double toProbability(int weight) {
    return Math.scalb((weight & 1) == 0 ? 1 : Math.sqrt(0.5), -(weight >> 1));
  }

  /** Returns the total weight of word {@code w} of a set. */
  public int weighWord(long word, int w) {
    int offset = w * PLANE_COUNT;
    return Long.bitCount(word & planes[offset])
        + 2 * Long.bitCount(word & planes[offset + 1])
        + 4 * Long.bitCount(word & planes[offset + 2])
        + 8 * Long.bitCount(word & planes[offset + 3])
        + 16 * Long.bitCount(word & planes[offset + 4]);
  }

  public int sumWeights(ColumnSet columns) {
    int weight = 0;
    for (int w = 0; w < columns.words().length; w++) {
      weight += weighWord(columns.words()[w], w);
    }
    return weight;
  }
}
