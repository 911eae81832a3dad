package dev.keymine.engine.shuffle.protocol;

import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.record.ShuffleKey;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicIntegerArray;

/**
 * Tuples of codes in the columns of {@code key}, of each of which a sender keeps only {@link
 * #KEPT_ROW_COUNT} rows. Whatever the tuples are, every pair of rows then has a pair of kept rows
 * with the same codes in those columns.
 *
 * @param sortedKeys by tuple, its key; ascending
 * @param codes by column of {@code key}, and then by tuple
 */
public record FrequentTuples(ShuffleKey key, long[] sortedKeys, long[][] codes) {
  /** A single row could not replace a pair of rows that have the same tuple. */
  public static final int KEPT_ROW_COUNT = 2;

  /** Returns the initial {@code keptCounts} of {@link #flagSurplusRows}. */
  public AtomicIntegerArray createCounts() {
    return new AtomicIntegerArray(sortedKeys.length);
  }

  /**
   * Sets {@code dropped} for each row whose tuple already has {@code maxKeptCount} kept rows. A row
   * that is flagged on entry does not count as kept. Threads may share {@code keptCounts}.
   *
   * @param buffer is overwritten for each row of {@code rows}
   */
  public void flagSurplusRows(
      CodeSource rows,
      AtomicIntegerArray keptCounts,
      int maxKeptCount,
      long[] buffer,
      boolean[] dropped) {
    findTupleIndexes(rows, buffer);
    for (int row = 0; row < rows.getRowCount(); row++) {
      int index = (int) buffer[row];
      if (index >= 0 && !dropped[row]) {
        dropped[row] =
            keptCounts.get(index) >= maxKeptCount
                || keptCounts.getAndIncrement(index) >= maxKeptCount;
      }
    }
  }

  /** Stores a negative index for a row that differs from every tuple, even if the keys collide. */
  private void findTupleIndexes(CodeSource rows, long[] indexes) {
    int rowCount = rows.getRowCount();
    key.computeKeys(rows, indexes, null);
    for (int row = 0; row < rowCount; row++) {
      indexes[row] = Arrays.binarySearch(sortedKeys, indexes[row]);
    }
    for (int column = 0; column < codes.length; column++) {
      long[] rowCodes = rows.readColumn(key.columnIndexes()[column]);
      for (int row = 0; row < rowCount; row++) {
        if (indexes[row] >= 0 && rowCodes[row] != codes[column][(int) indexes[row]]) {
          indexes[row] = -1;
        }
      }
    }
  }
}
