package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.SetList;

/**
 * A region's columns, ordered by how often they agree in its pairs that differ on an RHS. For an
 * RHS that a column nearly determines, that is very different from the order in the whole table.
 *
 * @param columns those on which most pairs agree first
 * @param agreementRates by bit, the share of the pairs that agree on it
 */
record ColumnOrder(int[] columns, float[] agreementRates) {
  static final int MAX_PAIR_COUNT = 128;

  /** The rates of the parent region weigh as much as this many pairs. */
  private static final int PARENT_WEIGHT = 16;

  /** Returns the order in the whole table, without rates. */
  static ColumnOrder of(ColumnSet columns) {
    return new ColumnOrder(columns.toArray(), new float[columns.words().length * Long.SIZE]);
  }

  /**
   * Returns the order for a subregion of this order's region, given some {@code pairs} of that
   * subregion.
   */
  ColumnOrder refineOrder(PairRegion subregion, SetBuffer pairs) {
    long[] allowed = subregion.allowed().words();
    float[] rates = new float[agreementRates.length];
    int pairCount = 0;
    for (int i = 0; i < pairs.size; i += Math.ceilDiv(pairs.size, MAX_PAIR_COUNT)) {
      if (SetList.countMissing(pairs.words, i, subregion.rhs().words()) > 0) {
        pairCount++;
        for (int w = 0; w < allowed.length; w++) {
          for (long rest = pairs.words[w][i] & allowed[w]; rest != 0; rest &= rest - 1) {
            rates[w * Long.SIZE + Long.numberOfTrailingZeros(rest)]++;
          }
        }
      }
    }
    // An insertion sort, since the order changes little.
    int[] sorted = new int[subregion.allowed().size()];
    int count = 0;
    for (int column : columns) {
      if (subregion.allowed().contains(column)) {
        rates[column] =
            (rates[column] + PARENT_WEIGHT * agreementRates[column]) / (pairCount + PARENT_WEIGHT);
        int i = count++;
        for (; i > 0 && rates[sorted[i - 1]] < rates[column]; i--) {
          sorted[i] = sorted[i - 1];
        }
        sorted[i] = column;
      }
    }
    return new ColumnOrder(sorted, rates);
  }
}
