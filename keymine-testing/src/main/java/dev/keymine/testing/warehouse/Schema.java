package dev.keymine.testing.warehouse;

import dev.keymine.testing.warehouse.values.Formats;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/**
 * The columns in evaluation order and the rules that all bulk rows satisfy. CSV field {@code i} is
 * column {@code outputOrder[i]}. The lines of a header agree on {@code headerColumns}.
 */
record Schema(
    Column[] columns,
    int[] outputOrder,
    List<Rule> rules,
    ColumnSet headerColumns,
    RowLayout layout) {
  record Column(String name, Definition definition, Formats.Format format) {}

  /**
   * A declared FD, or a key if {@code rhs} is {@link ColumnSet#ROW_IDENTITY}. It is {@code
   * breakable} if two rows can share a value of {@code lhs} that no other row holds.
   */
  record Rule(ColumnSet lhs, int rhs, boolean breakable) {
    boolean isKey() {
      return rhs == ColumnSet.ROW_IDENTITY;
    }
  }

  Definition getDefinition(int column) {
    return columns[column].definition();
  }

  void computeBulkRow(long rowIndex, long[] values) {
    RowLayout.Position position = layout.locateRow(rowIndex);
    for (int column = 0; column < columns.length; column++) {
      values[column] = columns[column].definition().computeValue(position, values);
    }
  }

  String formatHeader() {
    return Arrays.stream(outputOrder)
        .mapToObj(column -> columns[column].name())
        .collect(Collectors.joining(",", "", "\r\n"));
  }
}
