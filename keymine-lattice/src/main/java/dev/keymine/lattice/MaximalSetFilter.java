package dev.keymine.lattice;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import java.util.Arrays;

/**
 * Removes agree sets that refute nothing that their proper supersets do not refute: a set is kept
 * if, for some right-hand side that it lacks, it is maximal among the sets that lack it.
 *
 * <p>The sets of one size are looked up together, in an index of the larger sets that were kept.
 * journal/cover-compaction.md has the measurements.
 */
public final class MaximalSetFilter {
  /** A sequential pass checks for an interrupt after this many sets. */
  private static final int SLICE_SIZE = 1 << 18;

  private MaximalSetFilter() {}

  /**
   * Returns the members of {@code sets} that are maximal for some bit of {@code rhs}, once each and
   * ascending as unsigned numbers.
   */
  public static long[][] retainMaximal(long[][] sets, ColumnSet rhs, Compute compute) {
    return retainMaximal(new SetList(sets), rhs, compute);
  }

  /**
   * Returns members of {@code sets}, in any order, that refute the same as all for the left-hand
   * sides within {@code columns}. It overwrites {@code sets}.
   */
  public static long[][] retainMaximalWithin(
      long[][] sets, ColumnSet columns, ColumnSet rhs, Compute compute) {
    // The index is fast for sets that are sorted by the compared columns, so those move to the top.
    long[] movedColumns = new long[sets.length];
    long[] movedRhs = new long[sets.length];
    for (int w = 0; w < sets.length; w++) {
      long mask = columns.words()[w];
      long[] words = sets[w];
      Arrays.setAll(words, i -> moveToTop(words[i], mask));
      movedColumns[w] = moveToTop(mask, mask);
      movedRhs[w] = moveToTop(rhs.words()[w], mask);
    }
    long[][] kept =
        retainMaximal(new SetList(sets), movedColumns, new ColumnSet(movedRhs), compute);
    for (int w = 0; w < sets.length; w++) {
      long mask = columns.words()[w];
      long[] words = kept[w];
      Arrays.setAll(
          words,
          i -> Long.expand(words[i] >>> -Long.bitCount(mask), mask) | Long.expand(words[i], ~mask));
    }
    return kept;
  }

  private static long moveToTop(long word, long mask) {
    return (Long.compress(word, mask) << -Long.bitCount(mask)) | Long.compress(word, ~mask);
  }

  static long[][] retainMaximal(SetList sets, ColumnSet rhs, Compute compute) {
    long[] allColumns = new long[rhs.words().length];
    Arrays.fill(allColumns, -1);
    return retainMaximal(sets, allColumns, rhs, compute);
  }

  private static long[][] retainMaximal(
      SetList sets, long[] columns, ColumnSet rhs, Compute compute) {
    SetList[] setsBySize = groupDistinctSets(SetSorter.sortByHighBits(sets, compute), columns);
    long[][] kept = new long[rhs.words().length][0];
    for (int size = setsBySize.length - 1; size >= 0; size--) {
      if (setsBySize[size] != null) {
        long[][] queries = setsBySize[size].toArrays();
        setsBySize[size] = new SetList(kept.length);
        SetMatrix index = new SetMatrix(kept, compute);
        kept =
            SetSorter.mergeSorted(
                kept, selectMaximal(queries, index, columns, rhs, compute), compute);
      }
    }
    return kept;
  }

  /**
   * Returns the distinct members of {@code sorted} by their number of {@code columns}, plus a
   * constant. An absent number has null.
   */
  private static SetList[] groupDistinctSets(long[][] sorted, long[] columns) {
    SetList[] setsBySize = new SetList[sorted.length * Long.SIZE + 1];
    new SequentialCompute()
        .runSlices(
            sorted[0].length,
            SLICE_SIZE,
            (start, end) -> {
              for (int i = start; i < end; i++) {
                if (i == 0 || !SetList.areEqual(sorted, i - 1, i)) {
                  int size = setsBySize.length - 1 - SetList.countMissing(sorted, i, columns);
                  if (setsBySize[size] == null) {
                    setsBySize[size] = new SetList(sorted.length);
                  }
                  setsBySize[size].add(sorted, i);
                }
              }
            });
    return setsBySize;
  }

  private static long[][] selectMaximal(
      long[][] queries, SetMatrix largerSets, long[] columns, ColumnSet rhs, Compute compute) {
    long[][] lhs = queries.clone();
    long[][] refuted = new long[queries.length][queries[0].length];
    for (int w = 0; w < queries.length; w++) {
      long[] words = queries[w];
      long rhsWord = rhs.words()[w];
      Arrays.setAll(refuted[w], i -> rhsWord & ~words[i]);
      long mask = columns[w];
      if (mask != -1) {
        lhs[w] = new long[words.length];
        Arrays.setAll(lhs[w], i -> words[i] & mask);
      }
    }
    SupersetJoin.retainRefuted(new ItemBlock(lhs, refuted), largerSets.getAllSets(), compute);
    SetList maximal = new SetList(queries.length);
    for (int i = 0; i < queries[0].length; i++) {
      if (SetList.countMembers(refuted, i) < SetList.countMissing(queries, i, rhs.words())) {
        maximal.add(queries, i);
      }
    }
    return maximal.toArrays();
  }
}
