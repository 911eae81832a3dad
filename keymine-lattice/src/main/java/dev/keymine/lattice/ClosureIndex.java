package dev.keymine.lattice;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * A list of items, indexed by the columns of their left-hand sides. A closure visits an item at
 * most once for each of those columns, in whatever order the items imply each other. Not
 * thread-safe.
 */
public final class ClosureIndex {
  private final ColumnSet universe;
  private final List<Item> items = new ArrayList<>();

  /** The key bit is in no LHS, and stands for the empty one. */
  private final int[][] itemIndexesByBit;

  private final int[] itemCountsByBit;

  /** The words of each item's LHS, an item after another. */
  private long[] lhsWords = new long[0];

  private long visitCount;

  /** Copies {@code initialItems}. A key determines all of {@code universe}. */
  public ClosureIndex(ColumnSet universe, List<Item> initialItems) {
    this.universe = universe;
    itemCountsByBit = new int[universe.words().length * Long.SIZE];
    itemIndexesByBit = new int[itemCountsByBit.length][0];
    initialItems.forEach(this::addItem);
  }

  public void addItem(Item item) {
    for (int bit : item.lhs().isEmpty() ? new int[] {ItemBlock.KEY_BIT} : item.lhs().toArray()) {
      if (itemCountsByBit[bit] == itemIndexesByBit[bit].length) {
        itemIndexesByBit[bit] = Arrays.copyOf(itemIndexesByBit[bit], 2 * itemCountsByBit[bit] + 4);
      }
      itemIndexesByBit[bit][itemCountsByBit[bit]++] = items.size();
    }
    int wordCount = universe.words().length;
    if (lhsWords.length == items.size() * wordCount) {
      lhsWords = Arrays.copyOf(lhsWords, 2 * lhsWords.length + wordCount);
    }
    System.arraycopy(item.lhs().words(), 0, lhsWords, items.size() * wordCount, wordCount);
    items.add(item);
  }

  public void setRhs(int index, ColumnSet rhs) {
    items.set(index, new Item(items.get(index).lhs(), rhs));
  }

  /** Returns a read-only view of the items, in the order of their addition. */
  public List<Item> getItems() {
    return Collections.unmodifiableList(items);
  }

  /** Returns how often all closures so far have visited an item. */
  public long getVisitCount() {
    return visitCount;
  }

  /** Returns what {@code lhs} determines, or a subset of that which contains {@code target}. */
  public ColumnSet computeClosure(ColumnSet lhs, ColumnSet target) {
    long[] words = lhs.words().clone();
    ColumnSet closure = new ColumnSet(words);
    ColumnSet newBits = lhs.with(ItemBlock.KEY_BIT);
    while (!newBits.isEmpty() && !closure.containsAll(target)) {
      long[] addedWords = new long[words.length];
      for (int bit : newBits.toArray()) {
        if (applyItems(bit, words, addedWords)) {
          return universe;
        }
      }
      newBits = new ColumnSet(addedWords);
    }
    return closure;
  }

  /** Adds the RHS of each item of {@code bit} that applies. Returns true at the first such key. */
  private boolean applyItems(int bit, long[] words, long[] addedWords) {
    int[] indexes = itemIndexesByBit[bit];
    for (int i = 0; i < itemCountsByBit[bit]; i++) {
      visitCount++;
      int offset = indexes[i] * words.length;
      long missing = lhsWords[offset] & ~words[0];
      for (int w = 1; w < words.length; w++) {
        missing |= lhsWords[offset + w] & ~words[w];
      }
      if (missing == 0) {
        Item item = items.get(indexes[i]);
        if (item.isKey()) {
          return true;
        }
        for (int w = 0; w < words.length; w++) {
          addedWords[w] |= item.rhs().words()[w] & ~words[w];
          words[w] |= addedWords[w];
        }
      }
    }
    return false;
  }
}
