package dev.keymine.report;

import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;

/** Formats the lines below some consecutive children of one trie node, in order. */
final class SubtreeFormatter {
  private static final byte[] NO_BYTES = {};

  private final PrefixTrie trie;
  private final LineTokens tokens;
  private final long[][] rhs;
  private final TrieCursor cursor;
  private final OrderedOutput.Segment output;
  private final long[] rhsRanks;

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
    rhsRanks = new long[Blocks.getWordCount(trie.getRankCount())];
  }

  void formatEntries(long[] entries) {
    cursor.entries = Arrays.copyOf(entries, 4 * entries.length);
    cursor.entryCount = entries.length;
    int lineLength = appendToken(0, tokens.start);
    for (int i = 0; i < cursor.depth; i++) {
      lineLength = appendColumn(lineLength, cursor.prefix[i], i);
    }
    formatChildren(0, lineLength);
  }

  /** Formats the children whose entries are on the stack from {@code start}, and pops them. */
  private void formatChildren(int start, int lineLength) {
    int end = cursor.entryCount;
    int terminalRank = trie.getTerminalRank(cursor.depth);
    for (int from = start; from < end; ) {
      int to = cursor.findRunEnd(from, end);
      int rank = TrieCursor.getRank(cursor.entries[from]);
      if (rank == terminalRank) {
        formatTerminal(from, to, appendToken(lineLength, tokens.lhsEndByLevel[cursor.depth]));
      } else {
        int column = trie.columnsByRank[rank];
        int childLength = appendColumn(lineLength, column, cursor.depth);
        cursor.enterChild(column);
        cursor.pushChildren(from, to);
        formatChildren(end, childLength);
        cursor.leaveChild();
      }
      from = to;
    }
    cursor.entryCount = start;
  }

  private void formatTerminal(int from, int to, int lineLength) {
    if (trie.kind == ItemKind.KEY) {
      output.writeLine(line, lineLength, NO_BYTES);
      return;
    }
    for (int i = from; i < to; i++) {
      addRhsRanks((int) cursor.entries[i]);
    }
    for (int word = 0; word < rhsRanks.length; word++) {
      for (long bits = rhsRanks[word]; bits != 0; bits &= bits - 1) {
        int rank = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        output.writeLine(line, lineLength, tokens.rhsByRank[rank]);
      }
      rhsRanks[word] = 0;
    }
  }

  private void addRhsRanks(int itemIndex) {
    if (itemIndex == TrieCursor.IMPLICIT_ITEM) {
      for (int column : trie.getImplicitRhs(cursor.prefix, cursor.depth)) {
        int rank = trie.ranksByColumn[column];
        rhsRanks[rank >> 6] |= 1L << rank;
      }
      return;
    }
    for (int word = 0; word < rhs.length; word++) {
      for (long bits = rhs[word][itemIndex]; bits != 0; bits &= bits - 1) {
        long[] ranks = tokens.ranksByClass[word * Long.SIZE + Long.numberOfTrailingZeros(bits)];
        for (int i = 0; i < ranks.length; i++) {
          rhsRanks[i] |= ranks[i];
        }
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
