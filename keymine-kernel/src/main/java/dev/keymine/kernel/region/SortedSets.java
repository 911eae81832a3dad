package dev.keymine.kernel.region;

import dev.keymine.common.SequentialCompute;
import dev.keymine.lattice.SetMatrix;
import java.util.Arrays;

/**
 * Agree sets that are sorted by some selective columns, with a bitmap of the sets for each column.
 * A second bitmap marks its words that are not zero, so that a selection skips most. Immutable.
 */
final class SortedSets {
  /** What a word of a bitmap costs a selection, in scanned sets. */
  private static final int WORD_COST = 2;

  /** What a set costs that is copied alone, in the same unit. */
  private static final int SINGLE_SET_COST = 4;

  /** A block with this many selected sets is scanned whole. */
  private static final int MIN_DENSE_COUNT = 24;

  final SetBuffer sets;

  private final SetMatrix matrix;

  /** By column, a bit for each block of 64 sets of which one contains it. */
  private final long[][] blocksByColumn;

  /** Sorts {@code source} by {@code keyColumns}, which are at most 32 of word {@code keyWord}. */
  SortedSets(SetBuffer source, int keyWord, long keyColumns) {
    long[] keys = new long[source.size];
    for (int i = 0; i < keys.length; i++) {
      keys[i] = Long.compress(source.words[keyWord][i], keyColumns) << Integer.SIZE | i;
    }
    Arrays.sort(keys);
    long[][] words = new long[source.words.length][];
    for (int w = words.length - 1; w >= 0; w--) {
      long[] sourceWords = source.words[w];
      long[] target = w == 0 ? keys : new long[keys.length];
      for (int i = 0; i < keys.length; i++) {
        target[i] = sourceWords[(int) keys[i]];
      }
      words[w] = target;
    }
    sets = new SetBuffer(words, source.size);
    matrix = new SetMatrix(words, new SequentialCompute());
    int blockCount = Math.ceilDiv(source.size, Long.SIZE);
    blocksByColumn = new long[words.length * Long.SIZE][Math.ceilDiv(blockCount, Long.SIZE)];
    for (int column = 0; column < blocksByColumn.length; column++) {
      for (int block = 0; block < blockCount; block++) {
        long containing = matrix.getContainingSets(column, block);
        blocksByColumn[column][block / Long.SIZE] |= (containing | -containing) >>> 63 << block;
      }
    }
  }

  /**
   * Appends the sets that refute something in {@code region}, and returns the cost in scanned sets.
   *
   * @param columns some of the region's path, at least one
   */
  long selectSets(SearchKernel kernel, PairRegion region, int[] columns, SetBuffer target) {
    long cost = 0;
    for (int w = 0; w < blocksByColumn[0].length; w++) {
      long blocks = -1;
      for (int column : columns) {
        blocks &= blocksByColumn[column][w];
      }
      for (; blocks != 0; blocks &= blocks - 1) {
        int block = w * Long.SIZE + Long.numberOfTrailingZeros(blocks);
        long selected = -1;
        for (int column : columns) {
          selected &= matrix.getContainingSets(column, block);
        }
        int count = Long.bitCount(selected);
        int start = block * Long.SIZE;
        if (count >= MIN_DENSE_COUNT) {
          target.addRefuting(kernel, sets, start, Math.min(sets.size, start + Long.SIZE), region);
        } else if (count > 0) {
          copyRefuting(start, selected, region, target);
        }
        cost += WORD_COST * columns.length + Math.min(Long.SIZE, SINGLE_SET_COST * count);
      }
    }
    return cost;
  }

  private void copyRefuting(int start, long selected, PairRegion region, SetBuffer target) {
    target.reserveSets(Long.SIZE);
    long[] path = region.path().words();
    long[] rhs = region.rhs().words();
    int count = target.size;
    for (long rest = selected; rest != 0; rest &= rest - 1) {
      int index = start + Long.numberOfTrailingZeros(rest);
      long missing = 0;
      long differing = 0;
      for (int w = 0; w < path.length; w++) {
        long word = sets.words[w][index];
        target.words[w][count] = word;
        missing |= path[w] & ~word;
        differing |= rhs[w] & ~word;
      }
      count += (int) ((~(missing | -missing) & (differing | -differing)) >>> 63);
    }
    target.size = count;
  }
}
