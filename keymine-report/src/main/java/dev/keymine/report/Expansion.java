package dev.keymine.report;

import dev.keymine.lattice.ItemCounter;
import java.util.Arrays;
import java.util.List;

/**
 * Every choice of one column from each of {@code lhsClasses}, with each of {@code rhsColumns}.
 *
 * @param rhsColumns table indexes, or {@link #KEY_RHS}
 */
record Expansion(List<int[]> lhsClasses, int[] rhsColumns) {
  static final int[] KEY_RHS = {ResultItem.NO_RHS};

  long countItems() {
    long count = rhsColumns.length;
    for (int[] columnClass : lhsClasses) {
      count = ItemCounter.multiplySaturated(count, columnClass.length);
    }
    return count;
  }

  /** Returns the ascending LHS columns of an item. Index 0 takes the first column of each class. */
  int[] getLhsColumns(long itemIndex) {
    long choices = itemIndex / rhsColumns.length;
    int[] lhsColumns = new int[lhsClasses.size()];
    for (int i = 0; i < lhsColumns.length; i++) {
      int[] columnClass = lhsClasses.get(i);
      lhsColumns[i] = columnClass[(int) (choices % columnClass.length)];
      choices /= columnClass.length;
    }
    Arrays.sort(lhsColumns);
    return lhsColumns;
  }

  /** Appends the items from {@code firstIndex} until {@code items} has {@code limit} elements. */
  void appendItems(List<String> columnNames, long firstIndex, List<ResultItem> items, int limit) {
    long count = countItems();
    for (long index = firstIndex; index < count && items.size() < limit; index++) {
      List<String> lhs = Names.getNames(columnNames, getLhsColumns(index));
      int rhsColumn = rhsColumns[(int) (index % rhsColumns.length)];
      items.add(
          rhsColumn == ResultItem.NO_RHS
              ? new ResultItem(ItemKind.KEY.toString(), lhs, null)
              : new ResultItem(ItemKind.FD.toString(), lhs, columnNames.get(rhsColumn)));
    }
  }
}
