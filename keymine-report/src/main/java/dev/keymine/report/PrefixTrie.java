package dev.keymine.report;

import java.util.Arrays;

/**
 * The trie of the expanded left-hand sides of one kind, whose depth-first order is the bytewise
 * order of the canonical lines.
 *
 * <p>The children of a node are identified by rank. Column ranks follow the order of the columns'
 * decimal strings (1, 10, 11, 2), since both separators sort before the digits. One more child, the
 * terminal, stands for the LHS that ends at the node: a key precedes its extensions, and a
 * dependency follows them ({@code 1,2->} before {@code 1->}), except at the root.
 */
final class PrefixTrie {
  final ItemSet items;
  final ItemKind kind;
  final int[][] classes;
  final int[] classIndexes;
  final int[] lastColumns;
  final int[] ranksByColumn;
  final int[] columnsByRank;

  /** Takes {@code items} of the given {@code kind} only. */
  PrefixTrie(ItemSet items, ItemKind kind) {
    this.items = items;
    this.kind = kind;
    classes = items.classes().toArray(new int[0][]);
    classIndexes = items.indexClassesByColumn();
    lastColumns = new int[classes.length];
    for (int i = 1; i < classes.length; i++) {
      lastColumns[i] = classes[i].length == 0 ? -1 : classes[i][classes[i].length - 1];
    }
    String[] decimals = new String[items.getColumnCount()];
    for (int column = 0; column < decimals.length; column++) {
      decimals[column] = Integer.toString(column);
    }
    Arrays.sort(decimals);
    ranksByColumn = new int[decimals.length];
    columnsByRank = new int[decimals.length + 2];
    for (int rank = 1; rank <= decimals.length; rank++) {
      columnsByRank[rank] = Integer.parseInt(decimals[rank - 1]);
      ranksByColumn[columnsByRank[rank]] = rank;
    }
  }

  int getRankCount() {
    return columnsByRank.length;
  }

  int getTerminalRank(int depth) {
    return depth == 0 || kind == ItemKind.KEY ? 0 : columnsByRank.length - 1;
  }

  /** Returns the RHS columns of the LHS {@code prefix[0, depth)} that no block holds. */
  int[] getImplicitRhs(int[] prefix, int depth) {
    return depth == 0 ? items.constantColumns() : items.equivalentColumns()[prefix[0]];
  }
}
