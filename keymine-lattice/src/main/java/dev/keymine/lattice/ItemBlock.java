package dev.keymine.lattice;

import dev.keymine.common.Compute;

/**
 * Left-hand sides, each with a set of right-hand sides. Sets are bit sets in word-major layout: bit
 * {@code b} of item {@code i} is in {@code lhs[b / 64][i]}. Bit {@link #KEY_BIT} of a right-hand
 * side stands for the row identity, so it marks the left-hand side as a key.
 */
public record ItemBlock(long[][] lhs, long[][] rhs) {
  public static final int KEY_BIT = 0;

  private static final int MIN_FORKED_ITEM_COUNT = 1 << 14;

  public int size() {
    return lhs[0].length;
  }

  public int wordCount() {
    return lhs.length;
  }

  /** Sorts the items in place by their distinct left-hand sides, as unsigned numbers. */
  public void sortItems(Compute compute) {
    Compute.TaskGroup tasks = compute.createGroup();
    sortRange(0, size(), lhs.length - 1, tasks);
    tasks.await();
  }

  /** A binary radix sort of a range whose words above {@code word} are equal. */
  private void sortRange(int start, int end, int word, Compute.TaskGroup tasks) {
    if (end - start < 2 || word < 0) {
      return;
    }
    long[] words = lhs[word];
    long differentBits = 0;
    for (int i = start + 1; i < end; i++) {
      differentBits |= words[i] ^ words[start];
    }
    if (differentBits == 0) {
      sortRange(start, end, word - 1, tasks);
      return;
    }
    long bit = Long.highestOneBit(differentBits);
    int low = start;
    for (int high = end - 1; low <= high; ) {
      if ((words[low] & bit) == 0) {
        low++;
      } else if ((words[high] & bit) != 0) {
        high--;
      } else {
        swapWords(lhs, low, high);
        swapWords(rhs, low++, high--);
      }
    }
    int middle = low;
    if (end - start < MIN_FORKED_ITEM_COUNT) {
      sortRange(start, middle, word, tasks);
      sortRange(middle, end, word, tasks);
    } else {
      tasks.fork(() -> sortRange(start, middle, word, tasks));
      tasks.fork(() -> sortRange(middle, end, word, tasks));
    }
  }

  private static void swapWords(long[][] sets, int first, int second) {
    for (long[] words : sets) {
      long word = words[first];
      words[first] = words[second];
      words[second] = word;
    }
  }
}
