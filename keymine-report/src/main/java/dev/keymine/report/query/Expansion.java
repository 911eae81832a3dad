package dev.keymine.report.query;

import dev.keymine.lattice.ItemCounter;
import dev.keymine.report.model.ItemKind;
import dev.keymine.report.model.Names;
import dev.keymine.report.model.ResultItem;
import java.util.Arrays;
import java.util.List;

/**
 * Every choice of one column from each of {@code lhsClasses}, with each of {@code rhsColumns}.
 *
 * @param rhsColumns table indexes, or {@link #createKeyRhs}
 */
public record Expansion(List<int[]> lhsClasses, int[] rhsColumns) {
  /** Returns the {@code rhsColumns} of a key. */
  public static int[] createKeyRhs() {
    return new int[] {ResultItem.NO_RHS};
  }

  public long countItems() {
    long count = rhsColumns.length;
    for (int[] columnClass : lhsClasses) {
      count = ItemCounter.multiplySaturated(count, columnClass.length);
    }
    return count;
  }

  /** Returns the ascending LHS columns of an item. Index 0 takes the first column of each class. */
  public int[] getLhsColumns(long itemIndex) {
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
  public void appendItems(
      List<String> columnNames, long firstIndex, List<ResultItem> items, int limit) {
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
