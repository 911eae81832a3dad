package dev.keymine.testing.warehouse;

import java.util.Arrays;

/** Computes the rows that are not planted. Consecutive lines of a header reuse its values. */
final class BulkRows {
  private final Schema schema;
  private final int[] allColumns;
  private final int[] lineColumns;
  private final long[] values;
  private long headerIndex = -1;

  BulkRows(Schema schema) {
    this(schema, ColumnSet.of(schema.outputOrder()));
  }

  /** Computes only {@code columns} and their ancestors. */
  BulkRows(Schema schema, ColumnSet columns) {
    this.schema = schema;
    values = new long[schema.columns().length];
    allColumns = schema.addAncestors(columns).toArray();
    lineColumns =
        Arrays.stream(allColumns)
            .filter(column -> !schema.headerColumns().contains(column))
            .toArray();
  }

  /** Returns an array that the next call overwrites. */
  long[] computeRow(long rowIndex) {
    RowLayout.Position position = schema.layout().locateRow(rowIndex);
    for (int column : position.headerIndex() == headerIndex ? lineColumns : allColumns) {
      values[column] = schema.getDefinition(column).computeValue(position, values);
    }
    headerIndex = position.headerIndex();
    return values;
  }
}
