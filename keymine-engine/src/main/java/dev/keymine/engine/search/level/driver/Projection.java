package dev.keymine.engine.search.level.driver;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.Item;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;

/**
 * The low bits of each column's codes that are compared. Too few bits can prove two rows different,
 * but not equal.
 *
 * @param widths by column, from 0 to its {@code codeBits}
 */
record Projection(int[] widths, int[] codeBits) {
  boolean isExact(int column) {
    return widths[column] == codeBits[column];
  }

  int getBitCount() {
    return Arrays.stream(widths).sum();
  }

  /** Returns the members of {@code columns} of which any bit is compared, or that have none. */
  ColumnSet retainCompared(ColumnSet columns) {
    ColumnSet compared = columns;
    for (int column : columns.toArray()) {
      compared = widths[column] > 0 || isExact(column) ? compared : compared.without(column);
    }
    return compared;
  }

  /** Returns the bits that {@code other} compares too. */
  Projection intersect(Projection other) {
    int[] common = new int[widths.length];
    Arrays.setAll(common, column -> Math.min(widths[column], other.widths[column]));
    return new Projection(common, codeBits);
  }

  int[] getWidths(ColumnSet columns) {
    return Arrays.stream(columns.toArray()).map(column -> widths[column]).toArray();
  }

  int countMissingBits(ColumnSet columns) {
    int count = 0;
    for (int column : columns.toArray()) {
      count += codeBits[column] - widths[column];
    }
    return count;
  }

  /** Returns an item that the projection of every pair violates that violates {@code item}. */
  Item relaxItem(Item item) {
    return new Item(
        retainCompared(item.lhs()),
        countMissingBits(item.rhs()) == 0
            ? item.rhs()
            : item.rhs().retainBelow(0).with(ItemBlock.KEY_BIT));
  }
}
