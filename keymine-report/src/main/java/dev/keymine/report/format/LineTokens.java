package dev.keymine.report.format;

import java.nio.charset.StandardCharsets;

/** A {@link LineSyntax} encoded as UTF-8 for the items of one {@link PrefixTrie}. */
final class LineTokens {
  final byte[] start;
  final byte[][] firstLhsByColumn;
  final byte[][] nextLhsByColumn;
  final byte[][] lhsEndByLevel;
  final byte[][] rhsByRank;
  final int maxRhsLength;

  LineTokens(PrefixTrie trie, LineSyntax syntax) {
    int columnCount = trie.columnCount;
    start = encode(syntax.formatStart(trie.kind));
    firstLhsByColumn = new byte[columnCount][];
    nextLhsByColumn = new byte[columnCount][];
    rhsByRank = new byte[trie.getRankCount()][];
    rhsByRank[PrefixTrie.KEY_RANK] = new byte[0];
    int maxLength = 0;
    for (int column = 0; column < columnCount; column++) {
      firstLhsByColumn[column] = encode(syntax.formatLhsColumn(column, true));
      nextLhsByColumn[column] = encode(syntax.formatLhsColumn(column, false));
      rhsByRank[trie.ranksByColumn[column]] = encode(syntax.formatRhsColumn(column));
      maxLength = Math.max(maxLength, rhsByRank[trie.ranksByColumn[column]].length);
    }
    lhsEndByLevel = new byte[columnCount + 1][];
    for (int level = 0; level <= columnCount; level++) {
      lhsEndByLevel[level] = encode(syntax.formatLhsEnd(trie.kind, level));
    }
    maxRhsLength = maxLength;
  }

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }
}
