package dev.keymine.storage.spi;

import org.jspecify.annotations.Nullable;

/**
 * Consecutive rows. The batch and its arrays are valid only during the callback that receives it.
 */
public interface RowBatch {
  int getRowCount();

  /** Returns a supported column by its schema index. The next call may overwrite the arrays. */
  ColumnValues getColumn(int columnIndex);

  /** Returns a value as users read it, or null for NULL. Not for bulk use. */
  @Nullable String formatValue(int columnIndex, int rowIndex);
}
