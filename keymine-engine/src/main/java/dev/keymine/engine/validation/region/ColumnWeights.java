package dev.keymine.engine.validation.region;

import dev.keymine.lattice.ColumnSet;

/** A weight from 0 to 7 for each column, as the columns that have each of its three bits. */
record ColumnWeights(ColumnSet ones, ColumnSet twos, ColumnSet fours) {
  static final int MAX_WEIGHT = 7;

  static ColumnWeights createZero(ColumnSet empty) {
    return new ColumnWeights(empty, empty, empty);
  }

  ColumnWeights withWeight(int column, int weight) {
    return new ColumnWeights(
        (weight & 1) == 0 ? ones.without(column) : ones.with(column),
        (weight & 2) == 0 ? twos.without(column) : twos.with(column),
        (weight & 4) == 0 ? fours.without(column) : fours.with(column));
  }

  /** Returns the columns whose weight is not 0. */
  ColumnSet getColumns() {
    return ones.union(twos).union(fours);
  }

  /** Returns the weight of the members of {@code set} that are not in {@code ignored}. */
  int sumWeights(ColumnSet set, ColumnSet ignored) {
    int sum = 0;
    for (int w = 0; w < set.words().length; w++) {
      long word = set.words()[w] & ~ignored.words()[w];
      sum +=
          Long.bitCount(word & ones.words()[w])
              + 2 * Long.bitCount(word & twos.words()[w])
              + 4 * Long.bitCount(word & fours.words()[w]);
    }
    return sum;
  }
}
