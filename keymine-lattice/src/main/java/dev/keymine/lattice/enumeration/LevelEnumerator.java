package dev.keymine.lattice.enumeration;

import dev.keymine.common.Compute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.SetList;
import dev.keymine.lattice.SetMatrix;
import dev.keymine.lattice.SetSelection;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Enumerates the candidates of the low levels by visiting every LHS, one level after another.
 *
 * <p>A table of the previous level says which right-hand sides a subset already determines. {@link
 * CandidateEnumerator} proves that by scanning the sets that lack a column, which are most of the
 * cover. This class reads only the sets that contain an LHS (journal/background-pass.md).
 */
public final class LevelEnumerator {
  private final SetMatrix matrix;
  private final long[] coverRhs;
  private final int[] columns;
  private final int wordCount;

  /** {@code binomials[k][n]} is the number of subsets of k among n columns. */
  private final int[][] binomials;

  private final AtomicLong freeCount;

  private LevelEnumerator(
      NegativeCover cover, int[] columns, int maxSize, long limit, Compute compute) {
    matrix = cover.getMatrix(compute);
    coverRhs = cover.getRhs().words();
    this.columns = columns;
    wordCount = coverRhs.length;
    freeCount = new AtomicLong(limit);
    binomials = new int[maxSize + 1][columns.length + 1];
    Arrays.fill(binomials[0], 1);
    for (int k = 1; k <= maxSize; k++) {
      for (int n = 1; n <= columns.length; n++) {
        binomials[k][n] = binomials[k][n - 1] + binomials[k - 1][n - 1];
      }
    }
  }

  /** Returns the most left-hand sides of one level up to {@code maxSize}. */
  public static double countWidestLevel(int columnCount, int maxSize) {
    double count = 1;
    for (int k = 0; k < Math.min(maxSize, columnCount / 2); k++) {
      count = count * (columnCount - k) / (k + 1);
    }
    return count;
  }

  /**
   * Returns the candidates with 1 to {@code maxSize} members of {@code columns}, or some of them if
   * over {@code limit}. Two levels of {@link #countWidestLevel} must fit the memory.
   */
  public static Candidates enumerateCandidates(
      NegativeCover cover, ColumnSet columns, int maxSize, long limit, Compute compute) {
    int lastLevel = Math.min(maxSize, columns.size());
    return new LevelEnumerator(cover, columns.toArray(), lastLevel, limit, compute)
        .enumerateLevels(cover.findUnrefuted(columns.retainBelow(0)), lastLevel, compute);
  }

  private Candidates enumerateLevels(ColumnSet constants, int lastLevel, Compute compute) {
    List<ItemBlock> blocks = new ArrayList<>();
    long[] lowerTable = constants.words();
    for (int level = 1; level <= lastLevel && freeCount.get() >= 0; level++) {
      long[] table = new long[level < lastLevel ? binomials[level][columns.length] * wordCount : 0];
      Walk[] walks = new Walk[columns.length];
      for (int i = 0; i < walks.length; i++) {
        walks[i] = new Walk(level, lowerTable, table);
      }
      // The highest columns have the most left-hand sides, and so go first.
      compute.runAll(walks.length, i -> walks[i].visitHighest(walks.length - 1 - i));
      for (Walk walk : walks) {
        blocks.add(new ItemBlock(walk.lhs.toArrays(), walk.rhs.toArrays()));
      }
      lowerTable = table;
    }
    return new Candidates(
        ItemBlock.concatenate(wordCount, blocks), freeCount.get() < 0, lastLevel < columns.length);
  }

  /**
   * Visits the left-hand sides of one level that have the same highest column. A <em>table</em> has
   * the unrefuted right-hand sides of each LHS of a level, in colexicographic order.
   */
  private final class Walk {
    final SetList lhs = new SetList(wordCount);
    final SetList rhs = new SetList(wordCount);
    private final long[] lowerTable;

    /** Empty for the last level. */
    private final long[] table;

    /** The indexes in {@link #columns} of the current LHS, ascending. */
    private final int[] indexes;

    private final long[] lhsWords = new long[wordCount];
    private final long[] minimalRhs = new long[wordCount];
    private final long[] impliedRhs = new long[wordCount];

    Walk(int level, long[] lowerTable, long[] table) {
      this.lowerTable = lowerTable;
      this.table = table;
      indexes = new int[level];
    }

    void visitHighest(int index) {
      SetSelection[] selections = new SetSelection[indexes.length];
      Arrays.setAll(selections, _ -> new SetSelection());
      selections[indexes.length - 1] = matrix.getAllSets();
      visitColumn(selections, indexes.length - 1, index);
    }

    /** {@code selections[position]} has the sets that contain the members above that position. */
    private void visitColumn(SetSelection[] selections, int position, int index) {
      int column = columns[index];
      indexes[position] = index;
      lhsWords[column >>> 6] ^= 1L << column;
      if (position == 0) {
        evaluateLhs(selections[0], column);
      } else if (index >= position && freeCount.get() >= 0) {
        selections[position - 1].selectMatching(selections[position], column, true);
        for (int lower = position - 1; lower < index; lower++) {
          visitColumn(selections, position - 1, lower);
        }
      }
      lhsWords[column >>> 6] ^= 1L << column;
    }

    private void evaluateLhs(SetSelection sets, int lowestColumn) {
      // The rank of the subset without one member follows from that without the previous one.
      int rank = 0;
      int subsetRank = 0;
      for (int i = 0; i < indexes.length; i++) {
        rank += binomials[i + 1][indexes[i]];
        subsetRank += i == 0 ? 0 : binomials[i][indexes[i]];
      }
      Arrays.fill(impliedRhs, 0);
      for (int i = 0; i < indexes.length; i++) {
        subsetRank += i == 0 ? 0 : binomials[i][indexes[i - 1]] - binomials[i][indexes[i]];
        for (int w = 0; w < wordCount; w++) {
          impliedRhs[w] |= lowerTable[subsetRank * wordCount + w];
        }
      }
      long anyMinimal = 0;
      for (int w = 0; w < wordCount; w++) {
        long open = coverRhs[w] & ~lhsWords[w] & ~impliedRhs[w];
        minimalRhs[w] = open == 0 ? 0 : sets.intersectMatching(lowestColumn, true, w, open);
        anyMinimal |= minimalRhs[w];
        if (table.length > 0) {
          table[rank * wordCount + w] = impliedRhs[w] | minimalRhs[w];
        }
      }
      if (anyMinimal != 0 && freeCount.decrementAndGet() >= 0) {
        lhs.add(lhsWords);
        rhs.add(minimalRhs);
      }
    }
  }
}
