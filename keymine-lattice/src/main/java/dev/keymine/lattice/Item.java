package dev.keymine.lattice;

import java.util.List;

/** A left-hand side with a set of right-hand sides, which may include {@link ItemBlock#KEY_BIT}. */
public record Item(ColumnSet lhs, ColumnSet rhs) {
  public static Item read(ItemBlock block, int index) {
    return new Item(ColumnSet.read(block.lhs(), index), ColumnSet.read(block.rhs(), index));
  }

  public static ItemBlock toBlock(int wordCount, List<Item> items) {
    SetList lhs = new SetList(wordCount);
    SetList rhs = new SetList(wordCount);
    for (Item item : items) {
      lhs.add(item.lhs.words());
      rhs.add(item.rhs.words());
    }
    return new ItemBlock(lhs.toArrays(), rhs.toArrays());
  }

  /** Returns whether a pair of rows with {@code agreeSet} violates this item. */
  public boolean isRefutedBy(ColumnSet agreeSet) {
    return agreeSet.containsAll(lhs) && !agreeSet.containsAll(rhs);
  }

  public boolean isKey() {
    return rhs.contains(ItemBlock.KEY_BIT);
  }

  /**
   * Returns what {@code lhs} determines by {@code items}. A key determines all of {@code universe}.
   */
  public static ColumnSet computeClosure(ColumnSet lhs, List<Item> items, ColumnSet universe) {
    ColumnSet closure = lhs;
    boolean changed = true;
    while (changed) {
      changed = false;
      for (Item item : items) {
        if (closure.containsAll(item.lhs) && !closure.containsAll(item.rhs)) {
          if (item.isKey()) {
            return universe;
          }
          closure = closure.union(item.rhs);
          changed = true;
        }
      }
    }
    return closure;
  }
}
