package dev.keymine.report;

import java.nio.charset.StandardCharsets;

/** A {@link LineSyntax} encoded as UTF-8 for the items of one {@link PrefixTrie}. */
final class LineTokens {
  final byte[] start;
  final byte[][] firstLhsByColumn;
  final byte[][] nextLhsByColumn;
  final byte[][] lhsEndByLevel;
  final byte[][] rhsByRank;

  /** For each class, the bit set of the ranks of its columns. */
  final long[][] ranksByClass;

  LineTokens(PrefixTrie trie, LineSyntax syntax) {
    int columnCount = trie.items.getColumnCount();
    start = encode(syntax.formatStart(trie.kind));
    firstLhsByColumn = new byte[columnCount][];
    nextLhsByColumn = new byte[columnCount][];
    rhsByRank = new byte[trie.getRankCount()][];
    for (int column = 0; column < columnCount; column++) {
      firstLhsByColumn[column] = encode(syntax.formatLhsColumn(column, true));
      nextLhsByColumn[column] = encode(syntax.formatLhsColumn(column, false));
      rhsByRank[trie.ranksByColumn[column]] = encode(syntax.formatRhsColumn(column));
    }
    lhsEndByLevel = new byte[columnCount + 1][];
    for (int level = 0; level <= columnCount; level++) {
      lhsEndByLevel[level] = encode(syntax.formatLhsEnd(trie.kind, level));
    }
    ranksByClass = new long[trie.classes.length][Blocks.getWordCount(trie.getRankCount())];
    for (int classIndex = 0; classIndex < trie.classes.length; classIndex++) {
      for (int column : trie.classes[classIndex]) {
        int rank = trie.ranksByColumn[column];
        ranksByClass[classIndex][rank >> 6] |= 1L << rank;
      }
    }
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
