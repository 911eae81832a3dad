package dev.keymine.lattice;

import dev.keymine.common.Compute;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;

/** Parallel radix sorts and merges of word-major sets. The inputs stay unchanged. */
public final class SetSorter {
  private static final int SLICE_SIZE = 1 << 16;
  private static final int DIGIT_COUNT = 1 << Byte.SIZE;

  private final Compute compute;
  private final byte[] digits;
  private long[][] sets;
  private long[][] buffer;

  private SetSorter(SetList list, Compute compute) {
    this.compute = compute;
    digits = new byte[list.size()];
    sets = list.toArrays();
    buffer = new long[sets.length][list.size()];
  }

  /** Sorts as unsigned numbers. The result may share the arrays of a full, sorted list. */
  public static long[][] sortByHighBits(SetList list, Compute compute) {
    if (list.getWords()[0].length == list.size() && isSorted(list.getWords(), compute)) {
      return list.getWords().clone();
    }
    SetSorter sorter = new SetSorter(list, compute);
    int bitLimit = sorter.findBitLimit();
    for (int bit = 0; bit < bitLimit; bit += Byte.SIZE) {
      sorter.sortByByte(bit, /* reversed= */ false);
    }
    return sorter.sets;
  }

  /**
   * Sorts so that the sets that are equal below any one bit up to {@code bitLimit} are adjacent.
   */
  public static long[][] sortByLowBits(SetList list, int bitLimit, Compute compute) {
    SetSorter sorter = new SetSorter(list, compute);
    for (int bit = (bitLimit - 1) & -Byte.SIZE; bit >= 0; bit -= Byte.SIZE) {
      sorter.sortByByte(bit, /* reversed= */ true);
    }
    return sorter.sets;
  }

  /** Merges two lists that are sorted as unsigned numbers. The result may be one of them. */
  static long[][] mergeSorted(long[][] first, long[][] second, Compute compute) {
    int firstCount = first[0].length;
    int secondCount = second[0].length;
    if (firstCount == 0 || secondCount == 0) {
      return firstCount == 0 ? second : first;
    }
    long[][] merged = new long[first.length][firstCount + secondCount];
    compute.runSlices(
        firstCount, SLICE_SIZE, (start, end) -> mergeSlice(first, start, end, second, merged));
    return merged;
  }

  private static void mergeSlice(
      long[][] first, int start, int end, long[][] second, long[][] merged) {
    int i = start;
    int j = start == 0 ? 0 : countSmaller(second, first, start);
    int secondEnd = end == first[0].length ? second[0].length : countSmaller(second, first, end);
    while (i < end || j < secondEnd) {
      boolean fromFirst = j == secondEnd || (i < end && compareSets(first, i, second, j) <= 0);
      for (int w = 0; w < merged.length; w++) {
        merged[w][i + j] = fromFirst ? first[w][i] : second[w][j];
      }
      i += fromFirst ? 1 : 0;
      j += fromFirst ? 0 : 1;
    }
  }

  /** Counts the members of {@code sorted} that are smaller than set {@code index} of sets. */
  private static int countSmaller(long[][] sorted, long[][] sets, int index) {
    return findFirst(0, sorted[0].length, i -> compareSets(sorted, i, sets, index) >= 0);
  }

  /**
   * Returns the first index of a range that the monotonic {@code predicate} accepts, or its end.
   */
  public static int findFirst(int start, int end, IntPredicate predicate) {
    int low = start;
    for (int high = end; low < high; ) {
      int middle = (low + high) >>> 1;
      if (predicate.test(middle)) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /** Compares two sets as unsigned numbers. */
  public static int compareSets(long[][] first, int firstIndex, long[][] second, int secondIndex) {
    int w = first.length - 1;
    while (w > 0 && first[w][firstIndex] == second[w][secondIndex]) {
      w--;
    }
    return Long.compareUnsigned(first[w][firstIndex], second[w][secondIndex]);
  }

  private static boolean isSorted(long[][] sets, Compute compute) {
    AtomicBoolean sorted = new AtomicBoolean(true);
    compute.runSlices(
        sets[0].length,
        SLICE_SIZE,
        (start, end) -> {
          int i = Math.max(1, start);
          while (i < end && compareSets(sets, i - 1, sets, i) <= 0) {
            i++;
          }
          if (i < end) {
            sorted.set(false);
          }
        });
    return sorted.get();
  }

  private int findBitLimit() {
    long union = 0;
    for (long word : sets[sets.length - 1]) {
      union |= word;
    }
    return sets.length * Long.SIZE - Long.numberOfLeadingZeros(union);
  }

  /** A stable counting sort. */
  private void sortByByte(int firstBit, boolean reversed) {
    int[][] offsets = new int[Math.ceilDiv(digits.length, SLICE_SIZE)][];
    compute.runSlices(
        digits.length,
        SLICE_SIZE,
        (start, end) -> offsets[start / SLICE_SIZE] = countDigits(start, end, firstBit, reversed));
    int offset = 0;
    for (int digit = 0; digit < DIGIT_COUNT; digit++) {
      for (int[] sliceOffsets : offsets) {
        int digitCount = sliceOffsets[digit];
        sliceOffsets[digit] = offset;
        offset += digitCount;
      }
    }
    compute.runSlices(
        digits.length,
        SLICE_SIZE,
        (start, end) -> scatterSets(start, end, offsets[start / SLICE_SIZE]));
    long[][] sorted = buffer;
    buffer = sets;
    sets = sorted;
  }

  /** Fills a range of {@link #digits}, and returns their histogram. */
  private int[] countDigits(int start, int end, int firstBit, boolean reversed) {
    long[] words = sets[firstBit >>> 6];
    int[] counts = new int[DIGIT_COUNT];
    for (int i = start; i < end; i++) {
      int bits = (int) (words[i] >>> firstBit);
      digits[i] = (byte) (reversed ? Integer.reverse(bits) >>> -Byte.SIZE : bits);
      counts[digits[i] & 0xFF]++;
    }
    return counts;
  }

  private void scatterSets(int start, int end, int[] startOffsets) {
    for (int w = 0; w < sets.length; w++) {
      long[] source = sets[w];
      long[] target = buffer[w];
      int[] offsets = startOffsets.clone();
      for (int i = start; i < end; i++) {
        target[offsets[digits[i] & 0xFF]++] = source[i];
      }
    }
  }
}
