package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;

/**
 * The agree sets of random pairs of one group, and the same as one bitmap for each column. Counts
 * cover only the pairs of the selected region. They guide plans, and prove nothing.
 */
final class AgreementSample {
  static final int SIZE = 4096;

  private static final int WORD_COUNT = SIZE / Long.SIZE;

  final SetBuffer pairs;

  /** By column, the pairs that agree on it. */
  private final long[][] bitmaps;

  private final long[] selected = new long[WORD_COUNT];
  private final long[] counted = new long[WORD_COUNT];

  AgreementSample(int setWordCount) {
    pairs = new SetBuffer(setWordCount);
    bitmaps = new long[setWordCount * Long.SIZE][WORD_COUNT];
  }

  void drawPairs(GroupScan scan) {
    pairs.size = 0;
    while (pairs.size < SIZE) {
      pairs.addAll(scan.samplePairs(PairFilter.BATCH_SIZE), 0);
    }
    for (long[] bitmap : bitmaps) {
      Arrays.fill(bitmap, 0);
    }
    for (int w = 0; w < pairs.words.length; w++) {
      for (int i = 0; i < SIZE; i++) {
        for (long rest = pairs.words[w][i]; rest != 0; rest &= rest - 1) {
          bitmaps[w * Long.SIZE + Long.numberOfTrailingZeros(rest)][i / Long.SIZE] |= 1L << i;
        }
      }
    }
  }

  /** Selects the pairs that agree on no excluded column of {@code region}, and differ on an RHS. */
  void selectRegion(PairRegion region) {
    Arrays.fill(selected, 0);
    for (int column : region.rhs().toArray()) {
      for (int w = 0; w < WORD_COUNT; w++) {
        selected[w] |= ~bitmaps[column][w];
      }
    }
    for (int column : region.excluded().toArray()) {
      for (int w = 0; w < WORD_COUNT; w++) {
        selected[w] &= ~bitmaps[column][w];
      }
    }
  }

  boolean isSelected(int index) {
    return (selected[index / Long.SIZE] >>> index & 1) != 0;
  }

  boolean agreesOn(int index, int column) {
    return (bitmaps[column][index / Long.SIZE] >>> index & 1) != 0;
  }

  /** Returns the share of all pairs, selected or not, that agree on {@code column}. */
  float measureAgreementRate(int column) {
    int count = 0;
    for (long word : bitmaps[column]) {
      count += Long.bitCount(word);
    }
    return (count + 0.5f) / (SIZE + 1);
  }

  int countAgreeing(ColumnSet columns) {
    return countViolations(columns, ItemBlock.KEY_BIT);
  }

  int countViolations(ColumnSet lhs, int rhsBit) {
    for (int w = 0; w < WORD_COUNT; w++) {
      counted[w] = selected[w] & ~bitmaps[rhsBit][w];
    }
    for (int column : lhs.toArray()) {
      long[] bitmap = bitmaps[column];
      for (int w = 0; w < WORD_COUNT; w++) {
        counted[w] &= bitmap[w];
      }
    }
    int count = 0;
    for (long word : counted) {
      count += Long.bitCount(word);
    }
    return count;
  }
}
