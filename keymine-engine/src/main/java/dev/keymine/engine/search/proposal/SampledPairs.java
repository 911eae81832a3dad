package dev.keymine.engine.search.proposal;

import dev.keymine.lattice.ColumnSet;
import java.util.List;

/** Compared pairs of rows, as one bitmap for each column with the pairs that agree on it. */
final class SampledPairs {
  private final long[][] bitmaps;
  private int size;

  SampledPairs(int bitCount, int capacity) {
    bitmaps = new long[bitCount][Math.ceilDiv(capacity, Long.SIZE)];
  }

  int getSize() {
    return size;
  }

  /** Adds the pair of two rows, each given by its values by bit. */
  void addPair(int[] first, int[] second) {
    for (int bit = 1; bit < bitmaps.length; bit++) {
      bitmaps[bit][size / Long.SIZE] |= (first[bit] == second[bit] ? 1L : 0L) << size;
    }
    size++;
  }

  /** Adds those of {@code agreeSets} that contain {@code lhs}, up to {@code maxSize} pairs. */
  void addAgreeSets(List<ColumnSet> agreeSets, ColumnSet lhs, int maxSize) {
    for (ColumnSet agreeSet : agreeSets) {
      if (size < maxSize && agreeSet.containsAll(lhs)) {
        for (int bit : agreeSet.toArray()) {
          bitmaps[bit][size / Long.SIZE] |= 1L << size;
        }
        size++;
      }
    }
  }

  int countAgreeing(int bit) {
    return countAgreeing(bit, bit);
  }

  int countAgreeing(int firstBit, int secondBit) {
    int count = 0;
    for (int w = 0; w * Long.SIZE < size; w++) {
      count += Long.bitCount(bitmaps[firstBit][w] & bitmaps[secondBit][w]);
    }
    return count;
  }

  /** Returns, by bit, the share of the pairs that differ on it, or 1 if there is no pair. */
  float[] measureViolationRates() {
    float[] rates = new float[bitmaps.length];
    for (int bit = 0; bit < rates.length; bit++) {
      rates[bit] = size == 0 ? 1 : 1 - (float) countAgreeing(bit) / size;
    }
    return rates;
  }
}
