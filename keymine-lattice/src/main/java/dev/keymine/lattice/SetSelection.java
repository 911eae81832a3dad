package dev.keymine.lattice;

import dev.keymine.common.SequentialCompute;
import java.util.Arrays;

/**
 * Some sets of a {@link SetMatrix}, as the nonzero words of a bitmap. Filtering them by a column
 * takes one operation for each word, and sorted sets need few words. Reusable.
 */
public final class SetSelection {
  /** The number of columns on which {@link #intersectSupersets} tests a whole block. */
  static final int FILTER_COLUMN_COUNT = 12;

  /** A block whose selected sets have this many words is tested by column, and not by set. */
  private static final int MIN_SLICED_WORD_COUNT = 32;

  /** From this many supersets of a query in a block on, they are intersected word by word. */
  private static final int MIN_DENSE_MATCH_COUNT = 4;

  private static final int MAX_RECENT_SETS_PER_BLOCK = 4;

  private static final SetMatrix EMPTY_MATRIX =
      new SetMatrix(new long[1][0], new SequentialCompute());

  private SetMatrix matrix = EMPTY_MATRIX;

  /** Pairs of a block index and the block's selected sets. */
  private long[] blocks = {};

  private int length;

  public void selectAll(SetMatrix source) {
    matrix = source;
    length = 2 * matrix.blockCount;
    ensureCapacity(length);
    for (int block = 0; block < matrix.blockCount; block++) {
      blocks[2 * block] = block;
      blocks[2 * block + 1] = ColumnSet.maskBelow(matrix.sets[0].length, block);
    }
  }

  /** Selects the sets of {@code parent} that contain {@code column}, or those that lack it. */
  public void selectMatching(SetSelection parent, int column, boolean contained) {
    ensureCapacity(parent.length);
    matrix = parent.matrix;
    length = filterBlocks(parent, 0, parent.length, column, contained, 0);
  }

  void clear() {
    length = 0;
  }

  /** Adds the sets that contain {@code column} from a range of the blocks of {@code parent}. */
  void appendContaining(SetSelection parent, int startBlock, int endBlock, int column) {
    int capacity = length + 2 * (endBlock - startBlock);
    if (blocks.length < capacity) {
      blocks = Arrays.copyOf(blocks, capacity + capacity / 2);
    }
    matrix = parent.matrix;
    length = filterBlocks(parent, 2 * startBlock, 2 * endBlock, column, true, length);
  }

  /** Writes the matching blocks from {@code targetStart} on, and returns their end. */
  private int filterBlocks(
      SetSelection parent, int start, int end, int column, boolean contained, int targetStart) {
    long[] setsByBit = matrix.setsByBit;
    long[] source = parent.blocks;
    long[] target = blocks;
    int offset = column * matrix.blockCount;
    long inversion = contained ? 0 : -1;
    int targetEnd = targetStart;
    for (int i = start; i < end; i += 2) {
      long block = source[i];
      long matching = source[i + 1] & (setsByBit[offset + (int) block] ^ inversion);
      target[targetEnd] = block;
      target[targetEnd + 1] = matching;
      targetEnd += (int) ((matching | -matching) >>> 62) & 2;
    }
    return targetEnd;
  }

  /** Selects the sets of {@code source} that lack at most one of {@code columns}. */
  public void selectNearSupersets(SetMatrix source, int[] columns) {
    matrix = source;
    length = 0;
    for (int block = 0; block < matrix.blockCount; block++) {
      long lackingNone = ColumnSet.maskBelow(matrix.sets[0].length, block);
      long selected = lackingNone;
      for (int i = columns.length - 1; i >= 0 && selected != 0; i--) {
        long containing = matrix.setsByBit[columns[i] * matrix.blockCount + block];
        selected = (selected & containing) | lackingNone;
        lackingNone &= containing;
      }
      if (selected != 0) {
        if (length + 2 > blocks.length) {
          blocks = Arrays.copyOf(blocks, Math.min(2 * matrix.blockCount, 2 * length + 16));
        }
        blocks[length++] = block;
        blocks[length++] = selected;
      }
    }
  }

  /** Appends the sets of the selected block number {@code blockIndex} to {@code target}. */
  public void copyBlock(int blockIndex, SetList target) {
    for (long rest = blocks[2 * blockIndex + 1]; rest != 0; rest &= rest - 1) {
      target.add(
          matrix.sets, (int) blocks[2 * blockIndex] * Long.SIZE + Long.numberOfTrailingZeros(rest));
    }
  }

  public SetSelection copy() {
    SetSelection copy = new SetSelection();
    copy.matrix = matrix;
    copy.blocks = Arrays.copyOf(blocks, length);
    copy.length = length;
    return copy;
  }

  /** Returns the word-major list that set indexes refer to. */
  public long[][] getSets() {
    return matrix.sets;
  }

  public int getBlockCount() {
    return length / 2;
  }

  /**
   * Returns the bits of {@code mask}, which is word {@code w} of a set, that are in every set that
   * {@link #selectMatching} would select.
   */
  public long intersectMatching(int column, boolean contained, int w, long mask) {
    long[] setsByBit = matrix.setsByBit;
    long[] words = matrix.sets[w];
    int offset = column * matrix.blockCount;
    long inversion = contained ? 0 : -1;
    long common = mask;
    for (int i = 0; i < length; i += 2) {
      long matching = blocks[i + 1] & (setsByBit[offset + (int) blocks[i]] ^ inversion);
      for (; matching != 0; matching &= matching - 1) {
        common &= words[(int) blocks[i] * Long.SIZE + Long.numberOfTrailingZeros(matching)];
        if (common == 0) {
          return 0;
        }
      }
    }
    return common;
  }

  /**
   * Removes from {@code mask} what a superset of {@code query} lacks, among the blocks from number
   * {@code startBlock} on. Returns false once nothing is left.
   *
   * @param columns from {@code first} to {@code end}, the members of the query that a selected set
   *     may lack. {@link #FILTER_COLUMN_COUNT} entries from {@code first} must be members
   * @param recent receives supersets that removed something
   */
  boolean intersectSupersets(
      int startBlock,
      long[] query,
      int[] columns,
      int first,
      int end,
      long[] mask,
      RecentSupersets recent) {
    boolean isFilterExact = end - first <= FILTER_COLUMN_COUNT;
    for (int i = 2 * startBlock; i < length; i += 2) {
      int block = (int) blocks[i];
      long matching = blocks[i + 1] & matchSixColumns(block, columns, first);
      matching &= matchSixColumns(block, columns, first + 6);
      if (matching != 0) {
        boolean isDense = isFilterExact && Long.bitCount(matching) >= MIN_DENSE_MATCH_COUNT;
        boolean isOpen =
            isDense
                ? intersectBlock(block, matching, mask, recent)
                : intersectCandidates(block, matching, query, mask, recent);
        if (!isOpen) {
          return false;
        }
      }
    }
    return true;
  }

  /** As {@link #intersectBlock}, for those of {@code selected} that contain {@code query}. */
  private boolean intersectCandidates(
      int block, long selected, long[] query, long[] mask, RecentSupersets recent) {
    for (long rest = selected; rest != 0; rest &= rest - 1) {
      int index = block * Long.SIZE + Long.numberOfTrailingZeros(rest);
      if (SetList.countMissing(matrix.sets, index, mask) > 0
          && SetList.countMissing(matrix.sets, index, query) == 0) {
        recent.addSet(matrix.sets, index);
        if (!SetList.retainMembers(matrix.sets, index, mask)) {
          return false;
        }
      }
    }
    return true;
  }

  /**
   * Intersects {@code mask} with the {@code selected} sets, and returns whether anything is left.
   */
  private boolean intersectBlock(int block, long selected, long[] mask, RecentSupersets recent) {
    long refuting = 0;
    long remaining = 0;
    for (int w = 0; w < mask.length; w++) {
      long common = mask[w];
      long rest = selected;
      // A dependency that holds can have many supersets, none of which refutes it.
      if (Long.bitCount(selected) > Long.bitCount(common)) {
        rest &= ~retainSupersets(block, selected, w, common);
      }
      for (long[] words = matrix.sets[w]; rest != 0 && common != 0; rest &= rest - 1) {
        long lacked = common & ~words[block * Long.SIZE + Long.numberOfTrailingZeros(rest)];
        refuting |= Long.lowestOneBit(rest) & ((lacked | -lacked) >> 63);
        common ^= lacked;
      }
      mask[w] = common;
      remaining |= common;
    }
    for (int i = 0; i < MAX_RECENT_SETS_PER_BLOCK && refuting != 0; i++, refuting &= refuting - 1) {
      recent.addSet(matrix.sets, block * Long.SIZE + Long.numberOfTrailingZeros(refuting));
    }
    return remaining != 0;
  }

  private long matchSixColumns(int block, int[] columns, int first) {
    long[] words = matrix.setsByBit;
    int stride = matrix.blockCount;
    return words[columns[first] * stride + block]
        & words[columns[first + 1] * stride + block]
        & words[columns[first + 2] * stride + block]
        & words[columns[first + 3] * stride + block]
        & words[columns[first + 4] * stride + block]
        & words[columns[first + 5] * stride + block];
  }

  /**
   * Deselects the sets that refute none of {@code rhs}, and removes from {@code rhs} what a
   * superset of {@code allowed} refutes. Returns the number of sets left, or 0 if no RHS is left.
   */
  public int pruneRefuting(long[] allowed, long[] rhs) {
    int count = 0;
    for (int i = 0; i < length; i += 2) {
      int block = (int) blocks[i];
      long selected = blocks[i + 1];
      boolean sliced = Long.bitCount(selected) * rhs.length >= MIN_SLICED_WORD_COUNT;
      long kept = 0;
      for (long rest = sliced ? retainSupersets(block, selected, allowed) : selected;
          rest != 0;
          rest &= rest - 1) {
        int index = block * Long.SIZE + Long.numberOfTrailingZeros(rest);
        if (SetList.countMissing(matrix.sets, index, allowed) == 0
            && !SetList.retainMembers(matrix.sets, index, rhs)) {
          return 0;
        }
        kept |= (long) (-SetList.countMissing(matrix.sets, index, rhs) >>> 31) << index;
      }
      blocks[i + 1] = sliced ? selected & ~retainSupersets(block, selected, rhs) : kept;
      count += Long.bitCount(blocks[i + 1]);
    }
    return count;
  }

  /** Returns those {@code selected} sets of {@code block} that contain all {@code columns}. */
  private long retainSupersets(int block, long selected, long[] columns) {
    long supersets = selected;
    // The highest columns are in the fewest sets.
    for (int w = columns.length - 1; w >= 0; w--) {
      supersets = retainSupersets(block, supersets, w, columns[w]);
    }
    return supersets;
  }

  /** The same for the {@code columns} of word {@code w}. */
  private long retainSupersets(int block, long selected, int w, long columns) {
    long supersets = selected;
    for (long rest = Long.reverse(columns); rest != 0 && supersets != 0; rest &= rest - 1) {
      int column = w * Long.SIZE + Long.SIZE - 1 - Long.numberOfTrailingZeros(rest);
      supersets &= matrix.getContainingSets(column, block);
    }
    return supersets;
  }

  /**
   * Returns the index of the set that lacks the fewest {@code allowed} columns, among those that
   * refute some of {@code rhs}.
   */
  public int findSmallestEdge(long[] allowed, long[] rhs) {
    long best = Long.MAX_VALUE;
    for (int i = 0; i < length; i += 2) {
      for (long rest = blocks[i + 1]; rest != 0; rest &= rest - 1) {
        int index = (int) blocks[i] * Long.SIZE + Long.numberOfTrailingZeros(rest);
        long refutesNone = (SetList.countMissing(matrix.sets, index, rhs) - 1L) >>> 63;
        long size = SetList.countMissing(matrix.sets, index, allowed);
        best = Math.min(best, refutesNone << 62 | size << Integer.SIZE | index);
      }
    }
    return (int) best;
  }

  /**
   * As {@link #findSmallestEdge}, after it has returned {@code previousEdge} for the same {@code
   * allowed} columns and a superset of {@code rhs}. It usually stops at a later set of that size.
   */
  public int findNextEdge(int previousEdge, long[] allowed, long[] rhs) {
    int size = SetList.countMissing(matrix.sets, previousEdge, allowed);
    int startBlock =
        SetSorter.findFirst(0, getBlockCount(), i -> blocks[2 * i] >= previousEdge / Long.SIZE);
    for (int i = 2 * startBlock; i < length; i += 2) {
      for (long rest = blocks[i + 1]; rest != 0; rest &= rest - 1) {
        int index = (int) blocks[i] * Long.SIZE + Long.numberOfTrailingZeros(rest);
        if (SetList.countMissing(matrix.sets, index, allowed) == size
            && SetList.countMissing(matrix.sets, index, rhs) > 0) {
          return index;
        }
      }
    }
    return findSmallestEdge(allowed, rhs);
  }

  private void ensureCapacity(int capacity) {
    if (blocks.length < capacity) {
      blocks = new long[capacity + capacity / 4];
    }
  }
}
