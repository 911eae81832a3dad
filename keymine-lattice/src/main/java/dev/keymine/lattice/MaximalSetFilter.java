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

  static long[][] retainMaximal(SetList sets, ColumnSet rhs, Compute compute) {
    SetList[] setsBySize = groupDistinctSets(SetSorter.sortByHighBits(sets, compute));
    long[][] kept = new long[rhs.words().length][0];
    for (int size = setsBySize.length - 1; size >= 0; size--) {
      if (setsBySize[size] != null) {
        long[][] queries = setsBySize[size].toArrays();
        setsBySize[size] = new SetList(kept.length);
        SetMatrix index = new SetMatrix(kept, compute);
        kept = SetSorter.mergeSorted(kept, selectMaximal(queries, index, rhs, compute), compute);
      }
    }
    return kept;
  }

  /** Returns the distinct members of {@code sorted} by size, with null for an absent size. */
  private static SetList[] groupDistinctSets(long[][] sorted) {
    SetList[] setsBySize = new SetList[sorted.length * Long.SIZE + 1];
    new SequentialCompute()
        .runSlices(
            sorted[0].length,
            SLICE_SIZE,
            (start, end) -> {
              for (int i = start; i < end; i++) {
                if (i == 0 || !SetList.areEqual(sorted, i - 1, i)) {
                  int size = SetList.countMembers(sorted, i);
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
      long[][] queries, SetMatrix largerSets, ColumnSet rhs, Compute compute) {
    long[][] refuted = new long[queries.length][queries[0].length];
    for (int w = 0; w < queries.length; w++) {
      long[] words = queries[w];
      long rhsWord = rhs.words()[w];
      Arrays.setAll(refuted[w], i -> rhsWord & ~words[i]);
    }
    SupersetJoin.retainRefuted(new ItemBlock(queries, refuted), largerSets.getAllSets(), compute);
    SetList maximal = new SetList(queries.length);
    for (int i = 0; i < queries[0].length; i++) {
      if (SetList.countMembers(refuted, i) < SetList.countMissing(queries, i, rhs.words())) {
        maximal.add(queries, i);
      }
    }
    return maximal.toArrays();
  }
}
