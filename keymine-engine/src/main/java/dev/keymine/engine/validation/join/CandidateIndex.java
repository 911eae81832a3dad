package dev.keymine.engine.validation.join;

import java.util.Arrays;

/**
 * Finds out whether a set of columns contains the LHS of some candidate and not its RHS. It is a
 * prefix trie in one array, highest column first. Immutable.
 */
final class CandidateIndex {
  /** A node with at most this many candidates is searched linearly. */
  private static final int MAX_LEAF_SIZE = 6;

  // The words of a node. The children of a node are adjacent, by increasing column.

  /** The next columns of the candidates, with bit 0 for those that have none; 0 in a leaf. */
  private static final int CHILD_COLUMNS = 0;

  /** The columns that all of the node's left-hand sides have. */
  private static final int COMMON_LHS = 1;

  private static final int ANY_RHS = 2;

  /**
   * In the high half the offset of the first child or candidate, in the lowest 16 bits the least
   * weight of the columns after the path, and between them the size of a leaf.
   */
  private static final int LINK = 3;

  private static final int NODE_LENGTH = 4;

  /** By column. */
  private final int[] weights;

  /** An LHS and its RHS, for each candidate. */
  private final long[] candidates;

  private long[] nodes = new long[16 * NODE_LENGTH];
  private int nodeEnd = NODE_LENGTH;

  /** Any non-negative {@code weights} give the same answers. No LHS has bit 0. */
  CandidateIndex(long[] lhs, long[] rhs, int[] weights) {
    this.weights = weights;
    candidates = new long[2 * lhs.length];
    for (int i = 0; i < lhs.length; i++) {
      candidates[2 * i] = lhs[i];
      candidates[2 * i + 1] = rhs[i];
    }
    buildNode(0, 0, candidates.length, -1, new long[candidates.length]);
  }

  /**
   * Returns the members of {@code assumed} that are the RHS of a candidate whose LHS is within
   * {@code agreeSet} and {@code assumed}. If such a candidate has an RHS outside both, returns bit
   * 0 alone.
   */
  long findViolated(long agreeSet, long assumed) {
    long possible = agreeSet | assumed;
    long found = searchNode(0, possible, agreeSet, sumWeights(possible), possible | 1);
    return (found & ~possible) != 0 ? 1 : found & ~agreeSet;
  }

  /**
   * Adds to {@code known} the right-hand sides of the node's candidates within {@code possible},
   * until one is not possible. {@code open} has the possible columns after the node's path, which
   * weigh {@code weight}.
   */
  private long searchNode(int node, long possible, long known, int weight, long open) {
    long link = nodes[node + LINK];
    int first = (int) (link >>> Integer.SIZE);
    long childColumns = nodes[node + CHILD_COLUMNS];
    long found = known;
    if (childColumns == 0) {
      for (int i = first, end = first + 2 * (char) (link >>> Character.SIZE); i < end; i += 2) {
        found |= (candidates[i] & ~possible) == 0 ? candidates[i + 1] : 0;
      }
      return found;
    }

    int restWeight = weight;
    for (long rest = open; (rest & childColumns) != 0 && (found & ~possible) == 0; ) {
      int column = Long.SIZE - 1 - Long.numberOfLeadingZeros(rest);
      rest ^= 1L << column;
      restWeight -= weights[column];
      if ((childColumns >>> column & 1) != 0) {
        int child = first + NODE_LENGTH * Long.bitCount(childColumns & ((1L << column) - 1));
        if ((nodes[child + COMMON_LHS] & ~possible) == 0
            && (char) nodes[child + LINK] <= restWeight
            && (nodes[child + ANY_RHS] & ~found) != 0) {
          found = searchNode(child, possible, found, restWeight, rest);
        }
      }
    }
    return found;
  }

  /** Builds the node of {@code candidates[start..end)}, which differ only within {@code open}. */
  private void buildNode(int node, int start, int end, long open, long[] scratch) {
    long commonLhs = -1;
    long anyRhs = 0;
    long childColumns = 0;
    for (int i = start; i < end; i += 2) {
      commonLhs &= candidates[i];
      anyRhs |= candidates[i + 1];
      childColumns |= Long.highestOneBit((candidates[i] & open) | 1);
    }
    nodes[node + COMMON_LHS] = commonLhs;
    nodes[node + ANY_RHS] = anyRhs;
    if (open == 0 && end - start > 2) {
      // Equal left-hand sides are merged, which bounds the size of a leaf.
      candidates[start + 1] = anyRhs;
      buildLeaf(node, start, start + 2, open);
    } else if (end - start <= 2 * MAX_LEAF_SIZE) {
      buildLeaf(node, start, end, open);
    } else {
      buildChildren(node, start, end, open, childColumns, scratch);
    }
  }

  private void buildLeaf(int node, int start, int end, long open) {
    int minWeight = Character.MAX_VALUE;
    for (int i = start; i < end; i += 2) {
      minWeight = Math.min(minWeight, sumWeights(candidates[i] & open));
    }
    nodes[node + LINK] =
        (long) start << Integer.SIZE | ((end - start) / 2L) << Character.SIZE | minWeight;
  }

  private void buildChildren(
      int node, int start, int end, long open, long childColumns, long[] scratch) {
    int[] ends = new int[Long.bitCount(childColumns) + 1];
    ends[0] = start;
    for (int i = start; i < end; i += 2) {
      ends[findChild(candidates[i] & open, childColumns) + 1] += 2;
    }
    for (int child = 1; child < ends.length; child++) {
      ends[child] += ends[child - 1];
    }
    for (int i = start; i < end; i += 2) {
      int child = findChild(candidates[i] & open, childColumns);
      scratch[ends[child]++] = candidates[i];
      scratch[ends[child]++] = candidates[i + 1];
    }
    System.arraycopy(scratch, start, candidates, start, end - start);

    int first = nodeEnd;
    nodeEnd += NODE_LENGTH * Long.bitCount(childColumns);
    if (nodeEnd > nodes.length) {
      nodes = Arrays.copyOf(nodes, nodeEnd + nodeEnd / 2);
    }
    int minWeight = Character.MAX_VALUE;
    int child = 0;
    for (long rest = childColumns; rest != 0; rest &= rest - 1, child++) {
      int column = Long.numberOfTrailingZeros(rest);
      int childNode = first + NODE_LENGTH * child;
      buildNode(
          childNode,
          child == 0 ? start : ends[child - 1],
          ends[child],
          (1L << column) - 1,
          scratch);
      minWeight = Math.min(minWeight, weights[column] + (char) nodes[childNode + LINK]);
    }
    nodes[node + CHILD_COLUMNS] = childColumns;
    nodes[node + LINK] = (long) first << Integer.SIZE | minWeight;
  }

  private static int findChild(long openLhs, long childColumns) {
    return Long.bitCount(childColumns & (Long.highestOneBit(openLhs | 1) - 1));
  }

  private int sumWeights(long set) {
    int sum = 0;
    for (long rest = set; rest != 0; rest &= rest - 1) {
      sum += weights[Long.numberOfTrailingZeros(rest)];
    }
    return sum;
  }
}
