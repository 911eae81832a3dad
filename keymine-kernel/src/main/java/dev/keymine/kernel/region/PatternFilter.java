package dev.keymine.kernel.region;

import dev.keymine.lattice.ColumnSet;

/**
 * A {@link PatternTable} in one to eight bits for each pattern. Each <em>marked</em> RHS has a bit,
 * which counts only for a pair that differs on it. The lowest bit stands for all others.
 */
final class PatternFilter {
  private static final int MAX_MARKED_COUNT = Byte.SIZE - 1;

  /**
   * The table says nothing about a pair that agrees on one of these, or differs on one of those.
   */
  private final long[] excluded;

  private final long[] open;

  private final long[] columns;
  private final int patternCount;

  /** In the first word of a set, with the key bit. */
  private final long markedRhs;

  /** An entry has 2 to this power bits. */
  private final int entryShift;

  private final long[] entries;

  /**
   * Creates a filter without open right-hand sides. It marks those that would let most pairs of
   * {@code sample} pass although they agree on them.
   *
   * @param excluded the columns whose pairs the table lacks
   * @param open the right-hand sides that it lacks
   * @param openRhs a table of the first word
   */
  PatternFilter(
      ColumnSet excluded,
      ColumnSet open,
      ColumnSet columns,
      long[] openRhs,
      AgreementSample sample) {
    this.excluded = excluded.words();
    this.open = open.words();
    this.columns = columns.words();
    patternCount = 1 << columns.size();
    int[] counts = new int[Long.SIZE];
    for (int i = 0; i < sample.pairs.size; i++) {
      long entry = openRhs[PatternTable.findPattern(sample.pairs.words, i, this.columns)];
      if (entry != 0 && (entry & ~sample.pairs.words[0][i]) == 0 && sample.isSelected(i)) {
        for (long rest = entry; rest != 0; rest &= rest - 1) {
          counts[Long.numberOfTrailingZeros(rest)]++;
        }
      }
    }
    long marked = SetBuffer.KEY_SET;
    for (int i = 0; i < MAX_MARKED_COUNT; i++) {
      int best = 0;
      for (int column = 1; column < Long.SIZE; column++) {
        best = counts[column] > counts[best] ? column : best;
      }
      marked |= 1L << best;
      counts[best] = 0;
    }
    markedRhs = marked;
    entryShift = Integer.SIZE - Integer.numberOfLeadingZeros(Long.bitCount(marked) - 1);
    entries = new long[Math.ceilDiv(patternCount << entryShift, Long.SIZE)];
  }

  int getByteCount() {
    return entries.length * Long.BYTES;
  }

  /** Returns whether {@link #listOpenPairs} reads one of {@code firstColumns}, a first word. */
  boolean readsAnyColumn(long firstColumns) {
    return ((columns[0] | markedRhs) & firstColumns) != 0;
  }

  /** Adds the table of word {@code rhsWord}. */
  void addOpenRhs(long[] openRhs, int rhsWord) {
    long marked = rhsWord == 0 ? markedRhs : 0;
    int entriesPerWord = Math.min(patternCount, Long.SIZE >> entryShift);
    for (int w = 0, pattern = 0; w < entries.length; w++) {
      long word = 0;
      for (int i = 0; i < entriesPerWord; i++, pattern++) {
        long others = openRhs[pattern] & ~marked;
        word |=
            (Long.compress(openRhs[pattern], marked) | (others | -others) >>> 63)
                << (i << entryShift);
      }
      entries[w] |= word;
    }
  }

  /**
   * Writes the indexes of those of {@code pairs} that may refute something new, and returns their
   * number.
   */
  int listOpenPairs(SetBuffer pairs, int[] indexes) {
    int count = 0;
    if (columns.length > 1) {
      for (int i = 0; i < pairs.size; i++) {
        int pattern = PatternTable.findPattern(pairs.words, i, columns);
        indexes[count] = i;
        count += (int) (-lookUpPattern(pattern, pairs.words[0][i]) >>> 63);
      }
      return count;
    }
    long[] sets = pairs.words[0];
    long firstColumns = columns[0];
    for (int i = 0, size = pairs.size; i < size; i++) {
      int pattern = (int) Long.compress(sets[i], firstColumns);
      indexes[count] = i;
      count += (int) (-lookUpPattern(pattern, sets[i]) >>> 63);
    }
    return count;
  }

  /** Removes those of {@code pairs}, which are in the node's region, that refute nothing new. */
  void removeRejectedPairs(SetBuffer pairs) {
    int count = 0;
    for (int i = 0; i < pairs.size; i++) {
      long kept =
          lookUpPattern(PatternTable.findPattern(pairs.words, i, columns), pairs.words[0][i]);
      for (int w = 0; w < columns.length; w++) {
        kept |= (excluded[w] & pairs.words[w][i]) | (open[w] & ~pairs.words[w][i]);
      }
      for (long[] words : pairs.words) {
        words[count] = words[i];
      }
      count += (int) ((kept | -kept) >>> 63);
    }
    pairs.size = count;
  }

  private long lookUpPattern(int pattern, long firstWord) {
    int offset = pattern << entryShift;
    return entries[offset >>> 6] >>> offset & Long.compress(~firstWord, markedRhs);
  }
}
