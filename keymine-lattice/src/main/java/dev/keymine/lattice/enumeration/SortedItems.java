package dev.keymine.lattice.enumeration;

import static dev.keymine.lattice.SetSorter.findFirst;

import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.List;

/**
 * A growable list of left-hand sides, ascending as unsigned numbers, each with one word of
 * right-hand sides.
 */
final class SortedItems {
  /** A search compares this many items without a branch. */
  private static final int SEARCH_STEP = 4;

  private final long[][] lhs;
  private long[] rhs;
  private int size;

  SortedItems(int wordCount) {
    rhs = new long[0];
    lhs = new long[wordCount][];
    Arrays.fill(lhs, rhs);
  }

  /** Copies {@code block}, with word {@code rhsWord} of its right-hand sides. */
  SortedItems(ItemBlock block, int rhsWord) {
    lhs = block.lhs().clone();
    rhs = block.rhs()[rhsWord];
    size = block.size();
    resize(size);
  }

  int size() {
    return size;
  }

  void truncate(int newSize) {
    size = newSize;
  }

  /** Appends the union of {@code prefix} and {@code column}, unless {@code itemRhs} is empty. */
  void addItem(long[] prefix, int column, long itemRhs) {
    if (size == rhs.length) {
      resize(2 * size + 64);
    }
    // Whether itemRhs is empty is unpredictable, so a single word is written without a branch.
    lhs[0][size] = prefix[0] | (column < Long.SIZE ? 1L << column : 0);
    if (prefix.length > 1 && itemRhs != 0) {
      for (int w = 1; w < prefix.length; w++) {
        lhs[w][size] = prefix[w];
      }
      lhs[column >>> 6][size] |= 1L << column;
    }
    rhs[size] = itemRhs;
    size += (int) ((itemRhs | -itemRhs) >>> 63);
  }

  /**
   * Removes from each item from {@code start} on what its LHS without {@code column} determines
   * according to the items from {@code subsetStart} to {@code start}. All of these are equal above
   * {@code column}.
   */
  void subtractPrevious(int subsetStart, int start, int column) {
    if (column >= Long.SIZE - 1) {
      size = subtractSets(start, size, start, column, lhs, rhs, subsetStart, start);
      return;
    }
    // The items exceed every subset, so they end each search if there are enough of them.
    if (size + SEARCH_STEP > rhs.length) {
      resize(2 * size + SEARCH_STEP);
    }
    Arrays.fill(lhs[0], size, size + SEARCH_STEP, lhs[0][size - 1]);
    size = subtractWords(start, size, start, 1L << column, lhs[0], rhs, subsetStart);
  }

  /**
   * Subtracts the subsets from {@code subsetStart} on from a range of items, by their first words
   * alone. Moves the remaining items to {@code keptStart}, and returns their end.
   *
   * @param subsets each with the sign of the items without {@code columnBit}. {@link #SEARCH_STEP}
   *     consecutive ones must be at least as high as the last of those
   */
  private int subtractWords(
      int start,
      int end,
      int keptStart,
      long columnBit,
      long[] subsets,
      long[] subsetRhs,
      int subsetStart) {
    long[] words = lhs[0];
    long[] masks = rhs;
    int position = subsetStart;
    int keptEnd = keptStart;
    for (int i = start; i < end; i++) {
      long word = words[i];
      long subset = word ^ columnBit;
      while (subsets[position + SEARCH_STEP - 1] < subset) {
        position += SEARCH_STEP;
      }
      position +=
          (int)
              (((subsets[position] - subset) >>> 63)
                  + ((subsets[position + 1] - subset) >>> 63)
                  + ((subsets[position + 2] - subset) >>> 63));
      long found = ((subsets[position] ^ subset) - 1) >> 63;
      long remaining = masks[i] & ~(subsetRhs[position] & found);
      words[keptEnd] = word;
      masks[keptEnd] = remaining;
      keptEnd += (int) ((remaining | -remaining) >>> 63);
    }
    return keptEnd;
  }

  /**
   * Removes from each item what its LHS without {@code column} determines according to {@code
   * blocks}, which are ascending and not empty.
   */
  void subtractBlocks(List<ItemBlock> blocks, int rhsWord, int column) {
    int keptEnd = 0;
    for (int start = 0; start < size; ) {
      int first = start;
      int blockIndex =
          findFirst(0, blocks.size() - 1, i -> !isSubsetPast(first, column, blocks.get(i)));
      ItemBlock block = blocks.get(blockIndex);
      int end =
          blockIndex == blocks.size() - 1
              ? size
              : findFirst(start, size, item -> isSubsetPast(item, column, block));
      int subsetStart =
          findFirst(0, block.size() - 1, i -> compareSubset(first, column, block.lhs(), i) <= 0);
      long[] subsetRhs = block.rhs()[rhsWord];
      int wordEnd = findSingleWordEnd(start, end, column, block);
      long[] subsetWords = block.lhs()[0];
      keptEnd =
          subtractWords(start, wordEnd, keptEnd, 1L << column, subsetWords, subsetRhs, subsetStart);
      int tailStart = wordEnd == start ? subsetStart : block.size() - SEARCH_STEP;
      keptEnd =
          subtractSets(
              wordEnd, end, keptEnd, column, block.lhs(), subsetRhs, tailStart, block.size());
      start = end;
    }
    size = keptEnd;
  }

  /** Returns the end of the first items of a range that {@link #subtractWords} can take. */
  private int findSingleWordEnd(int start, int end, int column, ItemBlock block) {
    if (lhs.length > 1 || block.size() < SEARCH_STEP) {
      return start;
    }
    long[] subsets = block.lhs()[0];
    long last = subsets[block.size() - 1];
    long firstSubset = lhs[0][start] ^ 1L << column;
    if (((subsets[0] ^ last) | (firstSubset ^ last)) < 0) {
      return start;
    }
    int limit = block.size() - SEARCH_STEP;
    return findFirst(start, end, item -> compareSubset(item, column, block.lhs(), limit) > 0);
  }

  /** Moves the items from {@code start} on to a block whose other RHS words are empty. */
  ItemBlock removeBlock(int start, int rhsWord) {
    ItemBlock block = ItemBlock.allocate(lhs.length, size - start);
    for (int w = 0; w < lhs.length; w++) {
      System.arraycopy(lhs[w], start, block.lhs()[w], 0, block.size());
    }
    System.arraycopy(rhs, start, block.rhs()[rhsWord], 0, block.size());
    size = start;
    return block;
  }

  /** As {@link #subtractWords}, for any number of words. */
  private int subtractSets(
      int start,
      int end,
      int keptStart,
      int column,
      long[][] subsets,
      long[] subsetRhs,
      int subsetStart,
      int subsetEnd) {
    int position = subsetStart;
    int keptEnd = keptStart;
    for (int item = start; item < end; item++) {
      int order = compareSubset(item, column, subsets, position);
      while (order > 0 && position + 1 < subsetEnd) {
        order = compareSubset(item, column, subsets, ++position);
      }
      long remaining = order == 0 ? rhs[item] & ~subsetRhs[position] : rhs[item];
      for (long[] words : lhs) {
        words[keptEnd] = words[item];
      }
      rhs[keptEnd] = remaining;
      keptEnd += remaining == 0 ? 0 : 1;
    }
    return keptEnd;
  }

  private boolean isSubsetPast(int item, int column, ItemBlock block) {
    return compareSubset(item, column, block.lhs(), block.size() - 1) > 0;
  }

  private int compareSubset(int item, int column, long[][] others, int index) {
    for (int w = lhs.length - 1; ; w--) {
      long word = w == column >>> 6 ? lhs[w][item] ^ 1L << column : lhs[w][item];
      if (w == 0 || word != others[w][index]) {
        return Long.compareUnsigned(word, others[w][index]);
      }
    }
  }

  private void resize(int capacity) {
    for (int w = 0; w < lhs.length; w++) {
      lhs[w] = Arrays.copyOf(lhs[w], capacity);
    }
    rhs = Arrays.copyOf(rhs, capacity);
  }
}
