package dev.keymine.report;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One expanded key or dependency, by column name.
 *
 * @param kind {@code key} or {@code fd}
 * @param lhs in table order
 * @param rhs null for a key
 */
public record Item(String kind, List<String> lhs, @Nullable String rhs) {
  /** The value of {@code rhsColumn} that denotes a key. */
  static final int NO_RHS = -1;

  static Item create(List<String> columnNames, int[] lhsColumns, int rhsColumn) {
    List<String> lhs = Arrays.stream(lhsColumns).sorted().mapToObj(columnNames::get).toList();
    return rhsColumn == NO_RHS
        ? new Item(ItemKind.KEY.toString(), lhs, null)
        : new Item(ItemKind.FD.toString(), lhs, columnNames.get(rhsColumn));
  }
}
