package dev.keymine.kernel.level;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;

/** Some pairs of rows, as one bitmap for each column of the pairs that agree on it. */
final class PairSample {
  private final int blockCount;
  private final long[] bitmaps;
  private final long[] violating;

  /** Takes the word-major {@code agreeSets} from {@code start} to before {@code end}. */
  PairSample(long[][] agreeSets, int start, int end) {
    blockCount = Math.ceilDiv(end - start, Long.SIZE);
    bitmaps = new long[agreeSets.length * Long.SIZE * blockCount];
    violating = new long[blockCount];
    for (int w = 0; w < agreeSets.length; w++) {
      for (int pair = 0; pair < end - start; pair++) {
        for (long rest = agreeSets[w][start + pair]; rest != 0; rest &= rest - 1) {
          int column = w * Long.SIZE + Long.numberOfTrailingZeros(rest);
          bitmaps[column * blockCount + pair / Long.SIZE] |= 1L << pair;
        }
      }
    }
  }

  /**
   * Returns the member of {@code choices} on which the fewest pairs agree that differ on {@code
   * rhs}, and of several the most selective. Returns the key bit if there is no choice.
   */
  int chooseColumn(ColumnSet choices, ColumnSet rhs) {
    int[] columns = choices.toArray();
    if (columns.length < 2) {
      return columns.length == 0 ? ItemBlock.KEY_BIT : columns[0];
    }
    Arrays.fill(violating, 0);
    for (int column : rhs.toArray()) {
      for (int block = 0; block < blockCount; block++) {
        violating[block] |= ~bitmaps[column * blockCount + block];
      }
    }
    int best = columns[0];
    int bestCount = Integer.MAX_VALUE;
    for (int column : columns) {
      int count = 0;
      for (int block = 0; block < blockCount; block++) {
        count += Long.bitCount(violating[block] & bitmaps[column * blockCount + block]);
      }
      if (count <= bestCount) {
        best = column;
        bestCount = count;
      }
    }
    return best;
  }
}
