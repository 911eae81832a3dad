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

  /** Returns {@code targets} and the columns from which bulk rows compute them. */
  ColumnSet addAncestors(ColumnSet targets) {
    ColumnSet result = targets;
    for (int column = columns.length - 1; column >= 0; column--) {
      if (result.contains(column)) {
        for (int parent : listParents(column)) {
          result = result.addColumn(parent);
        }
      }
    }
    return result;
  }

  private int[] listParents(int column) {
    return switch (getDefinition(column)) {
      case Definition.Child child -> new int[] {child.parent()};
      case Definition.Formula formula -> formula.parents();
      case Definition.SerialDigit digit -> digit.serial().scope();
      default -> new int[0];
    };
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
