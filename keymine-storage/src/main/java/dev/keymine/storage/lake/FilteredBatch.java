package dev.keymine.storage.lake;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;
import org.jspecify.annotations.Nullable;

/** The rows of {@code batch} at the first {@code rowCount} of {@code rowIndexes}. */
final class FilteredBatch implements RowBatch {
  private final RowBatch batch;
  private final int[] rowIndexes;
  private final int rowCount;

  FilteredBatch(RowBatch batch, int[] rowIndexes, int rowCount) {
    this.batch = batch;
    this.rowIndexes = rowIndexes;
    this.rowCount = rowCount;
  }

  @Override
  public int getRowCount() {
    return rowCount;
  }

  @Override
  public long findFileRowIndex(int rowIndex) {
    return batch.findFileRowIndex(rowIndexes[rowIndex]);
  }

  @Override
  public ColumnValues getColumn(int columnIndex) {
    return switch (batch.getColumn(columnIndex)) {
      case ColumnValues.Bytes bytes ->
          new ColumnValues.Bytes(
              bytes.data(), selectInts(bytes.starts()), selectInts(bytes.lengths()));
      case ColumnValues.Longs longs -> selectLongs(longs);
    };
  }

  private int[] selectInts(int[] values) {
    int[] selected = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      selected[i] = values[rowIndexes[i]];
    }
    return selected;
  }

  private ColumnValues selectLongs(ColumnValues.Longs column) {
    boolean[] allNulls = column.nulls();
    long[] values = new long[rowCount];
    boolean[] nulls = new boolean[rowCount];
    boolean hasNull = false;
    for (int i = 0; i < rowCount; i++) {
      values[i] = column.values()[rowIndexes[i]];
      nulls[i] = allNulls != null && allNulls[rowIndexes[i]];
      hasNull |= nulls[i];
    }
    return new ColumnValues.Longs(values, hasNull ? nulls : null);
  }

  @Override
  public @Nullable String formatValue(int columnIndex, int rowIndex) {
    return batch.formatValue(columnIndex, rowIndexes[rowIndex]);
  }
}
