package dev.keymine.lattice;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import java.util.Arrays;

/**
 * Finds what the agree sets of a selection, the targets, refute for each of many left-hand sides,
 * the queries. The queries are sorted, so each reuses the selections of its predecessor for the
 * highest bits, which they share.
 */
public final class SupersetJoin {
  private static final int SLICE_SIZE = 1 << 11;

  /** A selection is built if this many further queries can use it. */
  private static final int MIN_SHARING_QUERY_COUNT = 4;

  private final long[][] queries;
  private final long[][] masks;
  private final long[] query;
  private final long[] mask;

  /** The members of the current query, descending. */
  private final int[] bits;

  /** Element n has the targets that contain the first n of {@link #bits}. */
  private final SetSelection[] selections;

  private SupersetJoin(long[][] queries, long[][] masks, SetSelection targets) {
    this.queries = queries;
    this.masks = masks;
    query = new long[queries.length];
    mask = new long[queries.length];
    bits = new int[queries.length * Long.SIZE + SetSelection.FILTER_COLUMN_COUNT];
    selections = new SetSelection[bits.length];
    selections[0] = targets;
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
    int depth = 0;
    for (int index = start; index < end && !tasks.hasFailed(); index++) {
      for (int w = 0; w < mask.length; w++) {
        query[w] = queries[w][index];
        mask[w] = masks[w][index];
      }
      int bitCount = listBits();
      depth = Math.min(depth, countSharedBits(Math.max(start, index - 1)));
      int sharedCount = countSharedBits(Math.min(index + MIN_SHARING_QUERY_COUNT, end - 1));
      for (; depth < Math.min(sharedCount, bitCount - 1); depth++) {
        if (selections[depth + 1] == null) {
          selections[depth + 1] = new SetSelection();
        }
        selections[depth + 1].selectMatching(selections[depth], bits[depth], true);
      }
      if (bitCount > 0) {
        selections[depth].intersectSupersets(query, bits, depth, mask);
      }
      for (int w = 0; w < mask.length; w++) {
        // Every target contains the empty query, and lacks the key bit.
        long unrefuted =
            bitCount > 0
                ? mask[w]
                : selections[0].intersectMatching(ItemBlock.KEY_BIT, false, w, mask[w]);
        masks[w][index] &= ~unrefuted;
      }
    }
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
