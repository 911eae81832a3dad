package dev.keymine.report.query;

import dev.keymine.lattice.ItemBlock;
import dev.keymine.report.model.Blocks;
import java.util.Arrays;

/** A set-trie over the distinct left-hand sides of a block. Thread-safe once constructed. */
public final class SubsetIndex {
  public static final int ABSENT = -1;

  /** The approximate heap per item, besides its bit sets. */
  public static final int BYTES_PER_ITEM = 80;

  // A node is NODE_INTS consecutive ints. The children of a node are adjacent, by ascending bit.
  private static final int BIT = 0;
  private static final int ITEM = 1;
  private static final int FIRST_CHILD = 2;
  private static final int END_CHILD = 3;
  private static final int NODE_INTS = 4;

  private final ItemBlock block;
  private int[] nodes;
  private int nodesLength = NODE_INTS;

  public SubsetIndex(ItemBlock block) {
    this.block = block;
    nodes = new int[NODE_INTS * (2 * block.size() + 1)];
    long[] entries = new long[block.size()];
    Arrays.setAll(entries, itemIndex -> itemIndex);
    buildNode(0, ABSENT, entries, 0, entries.length);
  }

  /** Returns the index of the item whose LHS equals {@code set}, or {@link #ABSENT}. */
  public int findItem(long[] set) {
    int node = 0;
    for (int word = 0; word < set.length; word++) {
      for (long bits = set[word]; bits != 0; bits &= bits - 1) {
        int bit = word * Long.SIZE + Long.numberOfTrailingZeros(bits);
        int end = nodes[node + END_CHILD];
        node = nodes[node + FIRST_CHILD];
        while (node < end && nodes[node + BIT] != bit) {
          node += NODE_INTS;
        }
        if (node == end) {
          return ABSENT;
        }
      }
    }
    return nodes[node + ITEM];
  }

  /** Adds the RHS of one item to {@code union}. */
  public void addRhs(int itemIndex, long[] union) {
    for (int word = 0; itemIndex != ABSENT && word < union.length; word++) {
      union[word] |= block.rhs()[word][itemIndex];
    }
  }

  /** Adds to {@code union} the RHS of every item whose LHS is a subset of {@code set}. */
  public void addRhsOfSubsets(long[] set, long[] union) {
    addRhsBelow(0, set, union);
  }

  private void addRhsBelow(int node, long[] set, long[] union) {
    addRhs(nodes[node + ITEM], union);
    int end = nodes[node + END_CHILD];
    for (int child = nodes[node + FIRST_CHILD]; child < end; child += NODE_INTS) {
      if (Blocks.hasBit(set, nodes[child + BIT])) {
        addRhsBelow(child, set, union);
      }
    }
  }

  /** Builds the subtree of the items in {@code entries[from, to)}, which share a path to it. */
  private void buildNode(int node, int bit, long[] entries, int from, int to) {
    for (int i = from; i < to; i++) {
      int itemIndex = (int) entries[i];
      entries[i] = (long) findNextBit(itemIndex, bit + 1) << 32 | itemIndex;
    }
    Arrays.sort(entries, from, to);
    boolean hasItem = from < to && entries[from] < 0;
    int start = hasItem ? from + 1 : from;
    int child = nodesLength;
    for (int i = start; i < to; i++) {
      if (i == start || entries[i] >> 32 != entries[i - 1] >> 32) {
        nodesLength += NODE_INTS;
      }
    }
    if (nodesLength > nodes.length) {
      nodes = Arrays.copyOf(nodes, Math.addExact(nodesLength, nodesLength / 2));
    }
    nodes[node + BIT] = bit;
    nodes[node + ITEM] = hasItem ? (int) entries[from] : ABSENT;
    nodes[node + FIRST_CHILD] = child;
    nodes[node + END_CHILD] = nodesLength;
    for (; start < to; child += NODE_INTS) {
      int childBit = (int) (entries[start] >> 32);
      int end = start + 1;
      while (end < to && entries[end] >> 32 == childBit) {
        end++;
      }
      buildNode(child, childBit, entries, start, end);
      start = end;
    }
  }

  private int findNextBit(int itemIndex, int fromBit) {
    long mask = -1L << fromBit;
    for (int word = fromBit / Long.SIZE; word < block.wordCount(); word++, mask = -1L) {
      long bits = block.lhs()[word][itemIndex] & mask;
      if (bits != 0) {
        return word * Long.SIZE + Long.numberOfTrailingZeros(bits);
      }
    }
    return ABSENT;
  }
}
