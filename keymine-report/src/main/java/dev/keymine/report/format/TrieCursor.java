package dev.keymine.report.format;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.report.model.Blocks;
import java.util.Arrays;

/**
 * A position in a {@link PrefixTrie}, with a stack of the entries of the nodes on its path.
 *
 * <p>An entry pairs a child's rank with a merged item that has an expansion under that child.
 * Descending is thus a most-significant-digit radix sort that expands each class only on reaching
 * it, and the expanded items are never stored.
 */
final class TrieCursor {
  /** The item index of an entry that stands for dependencies that no block holds. */
  static final int IMPLICIT_ITEM = Integer.MAX_VALUE;

  private static final int MAX_INSERTION_SORT_LENGTH = 24;

  private final PrefixTrie trie;
  private final long[][] lhs;

  /** The columns of the classes of the prefix. */
  private final long[] usedColumns;

  private final int[] rankOffsets;

  final int[] prefix;
  int depth;
  long[] entries = new long[256];
  int entryCount;

  /** Takes a {@code block} in the form of {@link PrefixTrie#mapBlocks}. */
  TrieCursor(PrefixTrie trie, ItemBlock block, int[] initialPrefix) {
    this.trie = trie;
    lhs = block.lhs();
    usedColumns = new long[trie.wordCount];
    rankOffsets = new int[trie.getRankCount()];
    prefix = new int[trie.getRankCount()];
    for (int column : initialPrefix) {
      enterChild(column);
    }
  }

  static int getRank(long entry) {
    return (int) (entry >>> 32);
  }

  void enterChild(int column) {
    prefix[depth++] = column;
    toggleClass(column);
  }

  void leaveChild() {
    toggleClass(prefix[--depth]);
  }

  private void toggleClass(int column) {
    long[] columns = trie.classesByColumn[column];
    for (int word = 0; word < columns.length; word++) {
      usedColumns[word] ^= columns[word];
    }
  }

  int[] copyPrefix() {
    return Arrays.copyOf(prefix, depth);
  }

  /** Returns the end of the run of entries, before {@code to}, with the rank of {@code from}. */
  int findRunEnd(int from, int to) {
    int rank = getRank(entries[from]);
    int end = from + 1;
    while (end < to && getRank(entries[end]) == rank) {
      end++;
    }
    return end;
  }

  /** Pushes the sorted entries of this node, given its own run among the parent's entries. */
  void pushChildren(int from, int to) {
    int start = entryCount;
    for (int i = from; i < to; i++) {
      int itemIndex = (int) entries[i];
      if (itemIndex != IMPLICIT_ITEM) {
        pushItem(itemIndex);
      }
    }
    if (depth <= 1) {
      pushImplicitItems();
    }
    sortEntries(start);
  }

  /**
   * Pushes the unsorted entries of this node for an item, if it has an expansion below the node.
   */
  void pushItemIfBelow(int itemIndex) {
    int minColumn = getMinColumn();
    for (int word = 0; word < lhs.length; word++) {
      long columns = lhs[word][itemIndex];
      long unusedClasses = columns & ~usedColumns[word] & trie.lastColumns[word];
      boolean skipsClass =
          unusedClasses != 0
              && word * Long.SIZE + Long.numberOfTrailingZeros(unusedClasses) < minColumn;
      if (skipsClass) {
        return;
      }
    }
    for (int i = 0; i < depth; i++) {
      if (!Blocks.hasBit(lhs, itemIndex, prefix[i])) {
        return;
      }
    }
    pushItem(itemIndex);
  }

  void pushImplicitItems() {
    if (trie.getImplicitRhs(prefix, depth).length > 0) {
      pushEntry(trie.getTerminalRank(depth), IMPLICIT_ITEM);
    }
    for (int column = 0; depth == 0 && column < trie.columnCount; column++) {
      if (trie.getEquivalentColumns(column).length > 0) {
        pushEntry(trie.ranksByColumn[column], IMPLICIT_ITEM);
      }
    }
  }

  /** Drops the entries from {@code start} whose rank is outside {@code [fromRank, toRank)}. */
  void retainRanks(int start, int fromRank, int toRank) {
    int end = entryCount;
    entryCount = start;
    for (int i = start; i < end; i++) {
      int rank = getRank(entries[i]);
      if (rank >= fromRank && rank < toRank) {
        entries[entryCount++] = entries[i];
      }
    }
  }

  /** Sorts the entries from {@code start} by rank. */
  void sortEntries(int start) {
    int length = entryCount - start;
    if (length > MAX_INSERTION_SORT_LENGTH) {
      sortByCounting(start, length);
      return;
    }
    for (int i = start + 1; i < entryCount; i++) {
      long entry = entries[i];
      int target = i;
      for (; target > start && entries[target - 1] > entry; target--) {
        entries[target] = entries[target - 1];
      }
      entries[target] = entry;
    }
  }

  private void sortByCounting(int start, int length) {
    ensureCapacity(entryCount + length);
    System.arraycopy(entries, start, entries, entryCount, length);
    Arrays.fill(rankOffsets, 0);
    for (int i = start; i < entryCount; i++) {
      rankOffsets[getRank(entries[i])]++;
    }
    int offset = start;
    for (int rank = 0; rank < rankOffsets.length; rank++) {
      int count = rankOffsets[rank];
      rankOffsets[rank] = offset;
      offset += count;
    }
    for (int i = entryCount; i < entryCount + length; i++) {
      entries[rankOffsets[getRank(entries[i])]++] = entries[i];
    }
  }

  private void pushItem(int itemIndex) {
    int minColumn = getMinColumn();
    long mask = -1L << minColumn;
    for (int word = minColumn >> 6; word < lhs.length; word++, mask = -1L) {
      long columns = lhs[word][itemIndex] & ~usedColumns[word] & mask;
      // Columns ascend, so the next one cannot lie beyond the last column of any unused class.
      long lastColumns = columns & trie.lastColumns[word];
      for (columns &= lastColumns ^ (lastColumns - 1); columns != 0; columns &= columns - 1) {
        pushEntry(
            trie.ranksByColumn[word * Long.SIZE + Long.numberOfTrailingZeros(columns)], itemIndex);
      }
      if (lastColumns != 0) {
        return;
      }
    }
    pushEntry(trie.getTerminalRank(depth), itemIndex);
  }

  private int getMinColumn() {
    return depth == 0 ? 0 : prefix[depth - 1] + 1;
  }

  private void pushEntry(int rank, int itemIndex) {
    ensureCapacity(entryCount + 1);
    entries[entryCount++] = (long) rank << 32 | itemIndex;
  }

  private void ensureCapacity(int capacity) {
    if (capacity > entries.length) {
      entries = Arrays.copyOf(entries, Math.max(capacity, 2 * entries.length));
    }
  }
}
