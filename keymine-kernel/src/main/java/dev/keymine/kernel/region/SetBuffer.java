package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;

/**
 * A reusable word-major list of agree sets, and the scans over it. Further arrays may follow the
 * words of the sets, and are moved with them.
 */
final class SetBuffer {
  /** The first word of the set of the key bit, which no agree set has. */
  static final long KEY_SET = 1L << ItemBlock.KEY_BIT;

  private static final int FILTER_STEP = 512;

  final long[][] words;
  int size;

  /** The sets that {@link #removeRefuted} has read. */
  long scannedCount;

  SetBuffer(int arrayCount) {
    words = new long[arrayCount][0];
  }

  /** Creates a view of the first {@code size} of {@code sets}, which is only to be copied from. */
  SetBuffer(long[][] sets, int size) {
    words = sets.clone();
    this.size = size;
  }

  /** Makes room for {@code count} more sets. */
  void reserveSets(int count) {
    if (size + count > words[0].length) {
      int capacity = Math.max(size + count, 64 + words[0].length / 2 * 3);
      // Word 0 gives the capacity, so it grows last: an OutOfMemoryError leaves the buffer intact.
      for (int w = words.length - 1; w >= 0; w--) {
        words[w] = size == 0 ? new long[capacity] : Arrays.copyOf(words[w], capacity);
      }
    }
  }

  void addSet(SetBuffer source, int index) {
    reserveSets(1);
    for (int w = 0; w < words.length; w++) {
      words[w][size] = source.words[w][index];
    }
    size++;
  }

  /** Replaces set {@code index} with the last one. */
  void removeSet(int index) {
    size--;
    for (long[] array : words) {
      array[index] = array[size];
    }
  }

  /** Appends the sets of {@code source} from {@code start} on. */
  void addAll(SetBuffer source, int start) {
    reserveSets(source.size - start);
    for (int w = 0; w < words.length; w++) {
      System.arraycopy(source.words[w], start, words[w], size, source.size - start);
    }
    size += source.size - start;
  }

  ColumnSet computeUnion(int wordCount) {
    long[] union = new long[wordCount];
    for (int w = 0; w < wordCount; w++) {
      for (int i = 0; i < size; i++) {
        union[w] |= words[w][i];
      }
    }
    return new ColumnSet(union);
  }

  void readSet(int index, long[] set) {
    for (int w = 0; w < set.length; w++) {
      set[w] = words[w][index];
    }
  }

  /** Appends the sets in a range of {@code source} that refute something in {@code region}. */
  void addRefuting(SearchKernel kernel, SetBuffer source, int start, int end, PairRegion region) {
    addMatching(kernel, source, start, end, region, region.path());
  }

  /** Appends the pairs of {@code source} that are in {@code region}. */
  void addPairs(SearchKernel kernel, SetBuffer source, PairRegion region) {
    addMatching(kernel, source, 0, source.size, region, region.path().union(region.excluded()));
  }

  /**
   * Removes from {@code rhs} what the sets refute for {@code lhs}, and returns whether anything is
   * left. A set that refutes something moves halfway to the front.
   */
  boolean removeRefuted(SearchKernel kernel, long[] lhs, long[] rhs) {
    for (int i = kernel.findRefuter(words, 0, size, lhs, rhs);
        i < size;
        i = kernel.findRefuter(words, i + 1, size, lhs, rhs)) {
      long remaining = 0;
      for (int w = 0; w < lhs.length; w++) {
        long word = words[w][i];
        words[w][i] = words[w][i / 2];
        words[w][i / 2] = word;
        rhs[w] &= word;
        remaining |= rhs[w];
      }
      if (remaining == 0) {
        scannedCount += i;
        return false;
      }
    }
    scannedCount += size;
    return true;
  }

  private void addMatching(
      SearchKernel kernel,
      SetBuffer source,
      int start,
      int end,
      PairRegion region,
      ColumnSet fixed) {
    SetFilter filter =
        new SetFilter(region.path().words(), fixed.words(), region.rhs().words(), KEY_SET);
    // In steps, so that the buffer grows only with the accepted sets.
    for (int from = start; from < end; from += FILTER_STEP) {
      int to = Math.min(from + FILTER_STEP, end);
      reserveSets(to - from);
      size = kernel.copyMatching(source.words, from, to, filter, words, size);
    }
  }
}
