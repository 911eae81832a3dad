package dev.keymine.storage.csv;

import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.DataFile;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.RowBatch;
import java.util.BitSet;

/**
 * Distinguishes a spreadsheet's empty rows from rows of NULLs. A row of NULLs is plausible only if
 * every column is NULL in some other row, and padding only at the end of the file.
 */
final class EmptyRowCensus {
  private final int columnCount;
  private final BitSet nullableColumns = new BitSet();
  private long rowCount;

  // Row numbers count from 1; 0 means none.
  private long firstEmptyRowNumber;
  private long lastFilledRowNumber;

  EmptyRowCensus(int columnCount) {
    this.columnCount = columnCount;
  }

  void addRows(RowBatch batch) {
    BitSet filledRows = new BitSet();
    BitSet[] nullRows = new BitSet[columnCount];
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      int[] lengths = ((ColumnValues.Bytes) batch.getColumn(columnIndex)).lengths();
      nullRows[columnIndex] = new BitSet();
      for (int i = 0; i < batch.getRowCount(); i++) {
        (lengths[i] < 0 ? nullRows[columnIndex] : filledRows).set(i);
      }
    }
    for (int columnIndex = 0; columnIndex < columnCount; columnIndex++) {
      if (nullRows[columnIndex].intersects(filledRows)) {
        nullableColumns.set(columnIndex);
      }
    }
    if (firstEmptyRowNumber == 0 && filledRows.nextClearBit(0) < batch.getRowCount()) {
      firstEmptyRowNumber = rowCount + filledRows.nextClearBit(0) + 1;
    }
    if (!filledRows.isEmpty()) {
      lastFilledRowNumber = rowCount + filledRows.length();
    }
    rowCount += batch.getRowCount();
  }

  /**
   * Returns true if the empty rows are padding, and false if they are data. Throws {@code
   * INVALID_INPUT} if their position and the other rows disagree, or with {@code refusesPadding}:
   * an ordered outer join also ends with rows of NULLs.
   */
  boolean isPadding(DataFile file, boolean refusesPadding) {
    boolean hasRequiredColumn =
        columnCount > 1 && lastFilledRowNumber > 0 && nullableColumns.cardinality() < columnCount;
    boolean ambiguous =
        hasRequiredColumn
            ? refusesPadding || firstEmptyRowNumber < lastFilledRowNumber
            : lastFilledRowNumber < rowCount;
    if (ambiguous) {
      throw InputErrors.createInvalidInput(
          file,
          "data row %d is empty; pass --layout-rows skip to omit empty rows, or --layout-rows keep if they are data"
              .formatted(hasRequiredColumn ? firstEmptyRowNumber : lastFilledRowNumber + 1));
    }
    return hasRequiredColumn;
  }
}
