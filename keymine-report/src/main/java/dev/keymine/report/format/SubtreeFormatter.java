package dev.keymine.report.format;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.report.model.Blocks;
import java.util.Arrays;

/** Formats the lines below some consecutive children of one trie node, in order. */
final class SubtreeFormatter {
  private final PrefixTrie trie;
  private final LineTokens tokens;
  private final long[][] rhs;
  private final TrieCursor cursor;
  private final OrderedOutput.Segment output;
  private final long[] rhsRanks;

  // For each node on the cursor's path, by depth.
  private final int[] firstEntries;
  private final int[] nextEntries;
  private final int[] lineLengths;

  /** The start of the lines below the cursor. */
  private byte[] line = new byte[256];

  SubtreeFormatter(
      PrefixTrie trie,
      LineTokens tokens,
      ItemBlock block,
      int[] prefix,
      OrderedOutput.Segment output) {
    this.trie = trie;
    this.tokens = tokens;
    this.output = output;
    rhs = block.rhs();
    cursor = new TrieCursor(trie, block, prefix);
    rhsRanks = new long[trie.wordCount];
    firstEntries = new int[trie.getRankCount()];
    nextEntries = new int[trie.getRankCount()];
    lineLengths = new int[trie.getRankCount()];
  }

  void formatEntries(long[] entries) {
    cursor.entries = Arrays.copyOf(entries, 4 * entries.length + 256);
    cursor.entryCount = entries.length;
    int rootDepth = cursor.depth;
    int lineLength = appendToken(0, tokens.start);
    for (int i = 0; i < rootDepth; i++) {
      lineLength = appendColumn(lineLength, cursor.prefix[i], i);
    }
    lineLengths[rootDepth] = lineLength;
    // Not recursive: C2 inlines a recursive version into itself, and then takes as long to compile
    // it as the whole listing takes to run.
    while (cursor.depth > rootDepth || nextEntries[rootDepth] < entries.length) {
      visitNextChild();
    }
  }

  /** Formats the terminal, enters the next child or, if none remains, returns to the parent. */
  private void visitNextChild() {
    int depth = cursor.depth;
    int from = nextEntries[depth];
    if (from == cursor.entryCount) {
      cursor.entryCount = firstEntries[depth];
      cursor.leaveChild();
      return;
    }
    int to = cursor.findRunEnd(from, cursor.entryCount);
    nextEntries[depth] = to;
    int rank = TrieCursor.getRank(cursor.entries[from]);
    if (rank == trie.getTerminalRank(depth)) {
      formatTerminal(from, to, appendToken(lineLengths[depth], tokens.lhsEndByLevel[depth]));
    } else {
      int column = trie.columnsByRank[rank];
      lineLengths[depth + 1] = appendColumn(lineLengths[depth], column, depth);
      firstEntries[depth + 1] = cursor.entryCount;
      nextEntries[depth + 1] = cursor.entryCount;
      cursor.enterChild(column);
      cursor.pushChildren(from, to);
    }
  }

  private void formatTerminal(int from, int to, int lineLength) {
    for (int i = from; i < to; i++) {
      addRhsRanks((int) cursor.entries[i]);
    }
    for (int word = 0; word < rhsRanks.length; word++) {
      formatLines(lineLength, word * Long.SIZE, rhsRanks[word]);
      rhsRanks[word] = 0;
    }
  }

  private void formatLines(int lineLength, int firstRank, long ranks) {
    output.reserveBytes(Math.multiplyExact(Long.bitCount(ranks), lineLength + tokens.maxRhsLength));
    byte[] buffer = output.buffer;
    int length = output.length;
    for (long bits = ranks; bits != 0; bits &= bits - 1) {
      byte[] token = tokens.rhsByRank[firstRank + Long.numberOfTrailingZeros(bits)];
      System.arraycopy(line, 0, buffer, length, lineLength);
      System.arraycopy(token, 0, buffer, length + lineLength, token.length);
      length += lineLength + token.length;
    }
    output.length = length;
  }

  private void addRhsRanks(int itemIndex) {
    if (itemIndex == TrieCursor.IMPLICIT_ITEM) {
      for (int column : trie.getImplicitRhs(cursor.prefix, cursor.depth)) {
        Blocks.setBit(rhsRanks, trie.ranksByColumn[column]);
      }
    } else {
      for (int word = 0; word < rhs.length; word++) {
        rhsRanks[word] |= rhs[word][itemIndex];
      }
    }
  }

  private int appendColumn(int lineLength, int column, int depth) {
    return appendToken(
        lineLength, (depth == 0 ? tokens.firstLhsByColumn : tokens.nextLhsByColumn)[column]);
  }

  private int appendToken(int lineLength, byte[] token) {
    if (lineLength + token.length > line.length) {
      line = Arrays.copyOf(line, 2 * (lineLength + token.length));
    }
    System.arraycopy(token, 0, line, lineLength, token.length);
    return lineLength + token.length;
  }
}
