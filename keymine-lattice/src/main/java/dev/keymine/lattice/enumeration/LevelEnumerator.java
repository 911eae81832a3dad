package dev.keymine.lattice.enumeration;

import dev.keymine.common.Compute;
import dev.keymine.common.SequentialCompute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.SetList;
import dev.keymine.lattice.SetMatrix;
import dev.keymine.lattice.SupersetJoin;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Enumerates the candidates of the low levels by visiting every LHS, one level after another.
 *
 * <p>A table of the previous level says which right-hand sides a subset already determines. {@link
 * CandidateEnumerator} proves that by scanning the sets that lack a column, which are most of the
 * cover. This class reads the sets that contain an LHS only until they refute the rest
 * (journal/background-pass.md).
 */
public final class LevelEnumerator {
  /** The left-hand sides of one task. */
  private static final int BATCH_SIZE = 1 << 11;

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
   * Returns the candidates with 1 to {@code maxSize} members of {@code columns}, ascending within
   * each level, or some of them if over {@code limit}. Two levels of {@link #countWidestLevel} must
   * fit the memory.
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
      int lhsCount = binomials[level][columns.length];
      Batch[] batches = new Batch[Math.ceilDiv(lhsCount, BATCH_SIZE)];
      for (int i = 0; i < batches.length; i++) {
        int size = Math.min(BATCH_SIZE, lhsCount - i * BATCH_SIZE);
        batches[i] = new Batch(level, i * BATCH_SIZE, size, lowerTable, table);
      }
      ItemBlock[] found = new ItemBlock[batches.length];
      compute.runAll(batches.length, i -> found[i] = batches[i].findCandidates());
      blocks.addAll(Arrays.asList(found));
      lowerTable = table;
    }
    return new Candidates(
        ItemBlock.concatenate(wordCount, blocks), freeCount.get() < 0, lastLevel < columns.length);
  }

  /**
   * Consecutive left-hand sides of one level. A <em>table</em> has the unrefuted right-hand sides
   * of each LHS of a level, by its <em>rank</em> in ascending order.
   */
  private final class Batch {
    private final int startRank;
    private final int size;
    private final long[] lowerTable;

    /** Empty for the last level. */
    private final long[] table;

    /** The indexes in {@link #columns} of the current LHS, ascending. */
    private final int[] indexes;

    Batch(int level, int startRank, int size, long[] lowerTable, long[] table) {
      this.startRank = startRank;
      this.size = size;
      this.lowerTable = lowerTable;
      this.table = table;
      indexes = new int[level];
      for (int i = level - 1, rest = startRank; i >= 0; i--) {
        while (binomials[i + 1][indexes[i] + 1] <= rest) {
          indexes[i]++;
        }
        rest -= binomials[i + 1][indexes[i]];
      }
    }

    ItemBlock findCandidates() {
      ItemBlock items = ItemBlock.allocate(wordCount, freeCount.get() < 0 ? 0 : size);
      for (int item = 0; item < items.size(); item++) {
        writeOpenItem(items, item);
        advanceIndexes();
      }
      ItemBlock refuted = new ItemBlock(items.lhs(), new SetList(items.rhs()).toArrays());
      SupersetJoin.retainRefuted(refuted, matrix.getAllSets(), new SequentialCompute());
      for (int w = 0; w < wordCount; w++) {
        for (int item = 0; item < items.size(); item++) {
          items.rhs()[w][item] &= ~refuted.rhs()[w][item];
          if (table.length > 0) {
            table[(startRank + item) * wordCount + w] =
                coverRhs[w] & ~items.lhs()[w][item] & ~refuted.rhs()[w][item];
          }
        }
      }
      ItemBlock minimal = items.selectItems(i -> SetList.countMembers(items.rhs(), i) > 0);
      return freeCount.addAndGet(-minimal.size()) >= 0 ? minimal : ItemBlock.allocate(wordCount, 0);
    }

    /** Writes the current LHS, with the right-hand sides that none of its subsets determines. */
    private void writeOpenItem(ItemBlock items, int item) {
      int firstSubsetRank = 0;
      for (int i = 0; i < indexes.length; i++) {
        items.lhs()[columns[indexes[i]] >>> 6][item] |= 1L << columns[indexes[i]];
        firstSubsetRank += i == 0 ? 0 : binomials[i][indexes[i]];
      }
      for (int w = 0; w < wordCount; w++) {
        // The rank of the subset without one member follows from that without the previous one.
        int subsetRank = firstSubsetRank;
        long implied = lowerTable[subsetRank * wordCount + w];
        for (int i = 1; i < indexes.length; i++) {
          subsetRank += binomials[i][indexes[i - 1]] - binomials[i][indexes[i]];
          implied |= lowerTable[subsetRank * wordCount + w];
        }
        items.rhs()[w][item] = coverRhs[w] & ~items.lhs()[w][item] & ~implied;
      }
    }

    private void advanceIndexes() {
      int i = 0;
      for (; i + 1 < indexes.length && indexes[i] + 1 == indexes[i + 1]; i++) {
        indexes[i] = i;
      }
      indexes[i]++;
    }
  }
}
