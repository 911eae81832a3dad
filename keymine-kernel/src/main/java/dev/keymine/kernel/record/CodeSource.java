package dev.keymine.kernel.record;

import java.util.function.IntFunction;

/** The codes of some rows, a column at a time. */
public interface CodeSource {
  /** The code of NULL in every column. */
  long NULL_CODE = 0;

  int MAX_CODE_BITS = 56;

  int getRowCount();

  /**
   * Returns an array that starts with the codes of a table column. The next call may overwrite it.
   */
  long[] readColumn(int columnIndex);

  /** Returns a source of {@code rowCount} rows whose columns {@code readColumn} returns. */
  static CodeSource of(int rowCount, IntFunction<long[]> readColumn) {
    return new CodeSource() {
      @Override
      public int getRowCount() {
        return rowCount;
      }

      @Override
      public long[] readColumn(int columnIndex) {
        return readColumn.apply(columnIndex);
      }
    };
  }

  /**
   * Returns the first {@code count} of {@code rowIndexes} in the columns that {@code readColumn}
   * returns.
   */
  static CodeSource gather(IntFunction<long[]> readColumn, int[] rowIndexes, int count) {
    long[] gathered = new long[count];
    return of(
        count,
        columnIndex -> {
          long[] codes = readColumn.apply(columnIndex);
          for (int i = 0; i < count; i++) {
            gathered[i] = codes[rowIndexes[i]];
          }
          return gathered;
        });
  }
}
