package dev.keymine.storage.spi;

import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows. The batch and its arrays are valid only during the callback that receives it.
 */
public interface RowBatch {
  /**
   * Rows as indexes into a dictionary whose entries repeat several times in the file.
   *
   * @param entries its arrays have one element for each entry. Entry 0 is NULL, and others may be
   *     unused.
   */
  record IndexedValues(ColumnValues.Bytes entries, int[] indexes) {
    /** Writes where the values of the rows {@code [from..to)} are in the entries' data. */
    public void locateValues(int[] starts, int[] lengths, int from, int to) {
      int[] entryStarts = entries.starts();
      int[] entryLengths = entries.lengths();
      for (int i = from; i < to; i++) {
        int index = indexes[i];
        starts[i] = entryStarts[index];
        lengths[i] = entryLengths[index];
      }
    }
  }

  /** Receives the blocks of a column in order. Each is valid only during the call. */
  interface BlockConsumer {
    void acceptValues(ColumnValues values, int rowCount);

    void acceptIndexed(IndexedValues values, int rowCount);
  }

  int getRowCount();

  /**
   * Returns the position of a row in its whole Parquet file, deleted rows included, or -1 for CSV,
   * whose splits are parsed before the rows above them are counted.
   */
  default long findFileRowIndex(int rowIndex) {
    return -1;
  }

  /** Returns the number of CSV layout rows that the split omits before {@code rowIndex}. */
  default int countSkippedRowsBefore(int rowIndex) {
    return 0;
  }

  /** Returns a supported column by its schema index. The next call may overwrite the arrays. */
  ColumnValues getColumn(int columnIndex);

  /** Reads a supported column in blocks of {@code blockRowCount} rows and a remainder. */
  default void readBlocks(int columnIndex, int blockRowCount, BlockConsumer consumer) {
    divideValues(getColumn(columnIndex), getRowCount(), blockRowCount, consumer);
  }

  /**
   * Like {@link #getColumn}, but text with a {@link Collation} is replaced by keys, which are equal
   * exactly if the texts are under that collation.
   */
  default ColumnValues getEqualityKeys(int columnIndex) {
    return getColumn(columnIndex);
  }

  /** Like {@link #readBlocks}, for the result of {@link #getEqualityKeys}. */
  default void readEqualityBlocks(int columnIndex, int blockRowCount, BlockConsumer consumer) {
    readBlocks(columnIndex, blockRowCount, consumer);
  }

  /** Passes {@code values} to {@code consumer} as {@link #readBlocks} does. */
  static void divideValues(
      ColumnValues values, int rowCount, int blockRowCount, BlockConsumer consumer) {
    for (int from = 0; from < rowCount; from += blockRowCount) {
      int to = Math.min(rowCount, from + blockRowCount);
      consumer.acceptValues(from == 0 ? values : values.copyRange(from, to), to - from);
    }
  }

  /** Returns a value as users read it, or null for NULL. Not for bulk use. */
  @Nullable String formatValue(int columnIndex, int rowIndex);
}
