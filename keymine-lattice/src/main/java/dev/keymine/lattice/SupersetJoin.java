package dev.keymine.lattice;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import java.util.Arrays;

/**
 * Finds what the agree sets of a selection, the targets, refute for each of many left-hand sides,
 * the queries. The queries are sorted, so each reuses the selections of its predecessor for the
 * highest bits, which they share. A selection is only built as far as the queries read it, since
 * most of them stop at their first few supersets.
 */
public final class SupersetJoin {
  private static final int SLICE_SIZE = 1 << 11;

  /** A selection is built if this many further queries can use it. */
  private static final int MIN_SHARING_QUERY_COUNT = 4;

  /** A selection grows by at least this many blocks of its parent. */
  private static final int MIN_EXTENSION_BLOCK_COUNT = 64;

  private static final int COMPLETE = -1;

  private final long[][] queries;
  private final long[][] masks;
  private final long[] query;
  private final long[] mask;

  /** The members of the current query, descending. */
  private final int[] bits;

  /** Element n has the targets that contain the first n of {@link #bits}. */
  private final SetSelection[] selections;

  /** For each selection, how many blocks of the previous one it has read, or {@link #COMPLETE}. */
  private final int[] readBlockCounts;

  private final RecentSupersets recent;

  /** The index of the last selection that holds for the current query. */
  private int depth;

  private SupersetJoin(long[][] queries, long[][] masks, SetSelection targets) {
    this.queries = queries;
    this.masks = masks;
    query = new long[queries.length];
    mask = new long[queries.length];
    bits = new int[queries.length * Long.SIZE + SetSelection.FILTER_COLUMN_COUNT];
    selections = new SetSelection[bits.length];
    selections[0] = targets;
    readBlockCounts = new int[bits.length];
    readBlockCounts[0] = COMPLETE;
    recent = new RecentSupersets(queries.length);
  }

  /** Removes from the ascending {@code items} the right-hand sides that no target refutes. */
  public static void retainRefuted(ItemBlock items, SetSelection targets, Compute compute) {
    // The first query of a slice reads every block.
    int sliceSize = Math.max(SLICE_SIZE, targets.getBlockCount() / 8);
    Compute.TaskGroup tasks =
        (items.size() <= SLICE_SIZE ? new SequentialCompute() : compute).createGroup();
    for (int i = 0; i < items.size(); i += sliceSize) {
      int start = i;
      int end = Math.min(items.size(), start + sliceSize);
      tasks.submit(() ->
          new SupersetJoin(items.lhs(), items.rhs(), targets).intersectMasks(start, end, tasks));
    }
    tasks.await();
  }

  private void intersectMasks(int start, int end, Compute.TaskGroup tasks) {
    int searchedIndex = start;
    for (int index = start; index < end; index++) {
      long anyRhs = 0;
      for (int w = 0; w < mask.length; w++) {
        query[w] = queries[w][index];
        mask[w] = masks[w][index];
        anyRhs |= mask[w];
      }
      if (anyRhs != 0 && recent.intersectSupersets(query, mask)) {
        if (tasks.hasFailed()) {
          return;
        }
        searchTargets(searchedIndex, Math.min(index + MIN_SHARING_QUERY_COUNT, end - 1));
        searchedIndex = index;
        for (int w = 0; w < mask.length; w++) {
          masks[w][index] &= ~mask[w];
        }
      }
    }
  }

  /**
   * Removes from {@link #mask} what a superset of {@link #query} lacks.
   *
   * @param previousIndex the query of the last call
   * @param laterIndex selections are built for the bits that this query has too
   */
  private void searchTargets(int previousIndex, int laterIndex) {
    int bitCount = listBits();
    if (bitCount == 0) {
      // Every target contains the empty query, and lacks the key bit.
      for (int w = 0; w < mask.length; w++) {
        mask[w] = selections[0].intersectMatching(ItemBlock.KEY_BIT, false, w, mask[w]);
      }
      return;
    }
    depth = Math.min(depth, countSharedBits(previousIndex));
    int sharedCount = Math.min(countSharedBits(laterIndex), bitCount - 1);
    while (depth < sharedCount) {
      depth++;
      if (selections[depth] == null) {
        selections[depth] = new SetSelection();
      }
      selections[depth].clear();
      readBlockCounts[depth] = 0;
    }
    SetSelection targets = selections[depth];
    int startBlock = 0;
    while ((startBlock < targets.getBlockCount() || extendSelection(depth))
        && targets.intersectSupersets(startBlock, query, bits, depth, bitCount, mask, recent)) {
      startBlock = targets.getBlockCount();
    }
  }

  /** Adds some blocks to a selection, or returns false if it is complete. */
  private boolean extendSelection(int depth) {
    SetSelection selection = selections[depth];
    int blockCount = selection.getBlockCount();
    while (readBlockCounts[depth] != COMPLETE && selection.getBlockCount() == blockCount) {
      SetSelection parent = selections[depth - 1];
      int start = readBlockCounts[depth];
      if (start < parent.getBlockCount() || extendSelection(depth - 1)) {
        int end = Math.min(parent.getBlockCount(), start + start / 2 + MIN_EXTENSION_BLOCK_COUNT);
        selection.appendContaining(parent, start, end, bits[depth - 1]);
        readBlockCounts[depth] = end;
      } else {
        readBlockCounts[depth] = COMPLETE;
      }
    }
    return selection.getBlockCount() > blockCount;
  }

  /** Counts the members of the query above the highest bit in which query {@code index} differs. */
  private int countSharedBits(int index) {
    int count = 0;
    long difference = 0;
    for (int w = query.length - 1; w >= 0 && difference == 0; w--) {
      difference = query[w] ^ queries[w][index];
      long highestBit = Long.highestOneBit(difference | 1);
      count += Long.bitCount(query[w] & ~difference & -highestBit);
    }
    return count;
  }

  /** Fills {@link #bits}, pads it with the first, and returns the number of members. */
  private int listBits() {
    int count = 0;
    for (int w = query.length - 1; w >= 0; w--) {
      for (long rest = Long.reverse(query[w]); rest != 0; rest &= rest - 1) {
        bits[count++] = w * Long.SIZE + 63 - Long.numberOfTrailingZeros(rest);
      }
    }
    Arrays.fill(bits, count, count + SetSelection.FILTER_COLUMN_COUNT, bits[0]);
    return count;
  }
}
