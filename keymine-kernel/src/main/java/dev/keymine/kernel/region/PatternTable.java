package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;
import java.util.Arrays;
import java.util.List;

/**
 * For each <em>pattern</em>, which is a subset of a few columns, one word of the right-hand sides
 * that are open for a pair that agrees on exactly those of them. Bit {@code i} of a pattern is the
 * {@code i}-th lowest column. Not thread-safe.
 */
final class PatternTable {
  static final int MAX_COLUMN_COUNT = 20;

  /** The passes of this many columns run on one block after another, which stays in the cache. */
  private static final int BLOCK_COLUMN_COUNT = 12;

  private final KernelSelector kernels;
  private final List<ColumnSet> closures;

  private long[] entries = {};

  PatternTable(KernelSelector kernels, List<ColumnSet> closures) {
    this.kernels = kernels;
    this.closures = closures;
  }

  /** Returns the pattern of set {@code index} of the word-major {@code sets}. */
  static int findPattern(long[][] sets, int index, long[] columns) {
    int pattern = 0;
    for (int w = columns.length - 1; w >= 0; w--) {
      pattern =
          pattern << Long.bitCount(columns[w]) | (int) Long.compress(sets[w][index], columns[w]);
    }
    return pattern;
  }

  static int findPattern(ColumnSet set, ColumnSet columns) {
    int pattern = 0;
    for (int w = columns.words().length - 1; w >= 0; w--) {
      long mask = columns.words()[w];
      pattern = pattern << Long.bitCount(mask) | (int) Long.compress(set.words()[w], mask);
    }
    return pattern;
  }

  static ColumnSet expandPattern(int pattern, ColumnSet columns) {
    long[] words = columns.words().clone();
    for (int w = 0, shift = 0; w < words.length; shift += Long.bitCount(columns.words()[w++])) {
      words[w] = Long.expand(pattern >>> shift, words[w]);
    }
    return new ColumnSet(words);
  }

  /**
   * Returns the entries for word {@code rhsWord} of {@code rhs}, which are valid until the next
   * call. A pattern that lacks a column that one of its members determines has none, since no pair
   * has it.
   *
   * @param refuters with all other columns of the left-hand sides in their tail
   */
  long[] tabulateOpenRhs(Refuters refuters, ColumnSet columns, ColumnSet rhs, int rhsWord) {
    int[] bits = columns.toArray();
    int size = 1 << bits.length;
    if (entries.length < size) {
      entries = new long[size];
    }
    Arrays.fill(entries, 0, size, 0);
    long[][] sets = refuters.sets.words;
    long[] refuted = sets[sets.length / 2 + rhsWord];
    for (int i = 0; i < refuters.sets.size; i++) {
      entries[findPattern(sets, i, columns.words())] |= refuted[i];
    }
    int lowCount = Math.min(bits.length, BLOCK_COLUMN_COUNT);
    spreadToSubsets(0, size, lowCount, bits.length);
    Subsets low =
        new Subsets(Arrays.copyOf(bits, lowCount), columns, refuters.getDecidedRhs(), rhsWord);
    Subsets high =
        new Subsets(
            Arrays.copyOfRange(bits, lowCount, bits.length),
            columns,
            refuters.getDecidedRhs(),
            rhsWord);
    for (int block = 0; block < size >> lowCount; block++) {
      int start = block << lowCount;
      spreadToSubsets(start, start + (1 << lowCount), 0, lowCount);
      invertBlock(start, low, high.patterns[block], rhs.words()[rhsWord] & ~high.decided[block]);
    }
    return entries;
  }

  /** Adds each entry of a range to those of its subsets, for the given bits of the pattern. */
  private void spreadToSubsets(int start, int end, int firstBit, int endBit) {
    long[] table = entries;
    int bit = firstBit;
    for (; bit + 1 < endBit; bit += 2) {
      kernels.getKernel().spreadToSubsets(table, start, end, 1 << bit);
    }
    int step = 1 << bit;
    for (int i = start; bit < endBit && i < end; i = ((i | step) + 1) & ~step) {
      table[i] |= table[i + step];
    }
  }

  /** Turns the refuted right-hand sides of a block into the open ones. */
  private void invertBlock(int start, Subsets low, int impliedPattern, long rhs) {
    long[] table = entries;
    for (int i = 0; i < low.patterns.length; i++) {
      long lacking = (low.patterns[i] | impliedPattern) & ~(start + i);
      table[start + i] = rhs & ~(table[start + i] | low.decided[i]) & (lacking - 1) >> 63;
    }
  }

  /** By subset of some columns, the pattern that they determine and their decided RHS. */
  private final class Subsets {
    final int[] patterns;
    final long[] decided;

    Subsets(int[] bits, ColumnSet columns, List<ColumnSet> decidedRhs, int rhsWord) {
      patterns = new int[1 << bits.length];
      decided = new long[patterns.length];
      for (int i = 0; i < bits.length; i++) {
        int pattern = findPattern(closures.get(bits[i]), columns);
        long rhs = decidedRhs.get(bits[i]).words()[rhsWord];
        for (int subset = 0; subset < 1 << i; subset++) {
          patterns[subset + (1 << i)] = patterns[subset] | pattern;
          decided[subset + (1 << i)] = decided[subset] | rhs;
        }
      }
    }
  }
}
