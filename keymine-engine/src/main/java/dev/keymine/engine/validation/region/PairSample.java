package dev.keymine.engine.validation.region;

import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.BitSet;

/** The agree sets of random pairs of rows, by column. */
final class PairSample {
  /** Fewer pairs that agree on an LHS say nothing about what it determines. */
  private static final int MIN_PAIR_COUNT = 4;

  /** An LHS nearly determines a column if it makes a difference this many times rarer. */
  private static final int MIN_GAIN = 4;

  final int size;
  private final BitSet[] pairsByColumn;

  PairSample(SetBuffer pairs, int wordCount) {
    size = pairs.size;
    long[][] words = new long[wordCount * Long.SIZE][Math.ceilDiv(size, Long.SIZE)];
    for (int w = 0; w < wordCount; w++) {
      for (int i = 0; i < size; i++) {
        for (long rest = pairs.words[w][i]; rest != 0; rest &= rest - 1) {
          words[w * Long.SIZE + Long.numberOfTrailingZeros(rest)][i / Long.SIZE] |= 1L << i;
        }
      }
    }
    pairsByColumn = Arrays.stream(words).map(BitSet::valueOf).toArray(BitSet[]::new);
  }

  /** Returns the pairs that agree on {@code columns}. */
  BitSet selectPairs(ColumnSet columns) {
    BitSet pairs = new BitSet(size);
    pairs.set(0, size);
    for (int column : columns.toArray()) {
      pairs.and(pairsByColumn[column]);
    }
    return pairs;
  }

  /** Returns the members of {@code rhs} that {@code lhs} nearly determines. */
  ColumnSet findDetermined(ColumnSet lhs, ColumnSet rhs) {
    int pairCount = selectPairs(lhs).cardinality();
    ColumnSet determined = rhs.retainBelow(0);
    for (int column : pairCount < MIN_PAIR_COUNT ? new int[0] : rhs.toArray()) {
      long differingCount = pairCount - selectPairs(lhs.with(column)).cardinality();
      long totalCount = size - pairsByColumn[column].cardinality();
      if (MIN_GAIN * differingCount * size < totalCount * pairCount) {
        determined = determined.with(column);
      }
    }
    return determined;
  }
}
