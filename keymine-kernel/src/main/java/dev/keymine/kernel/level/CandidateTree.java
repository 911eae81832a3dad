package dev.keymine.kernel.level;

import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * A prefix tree of the candidates' left-hand sides. A node gets its children when rows first reach
 * it, so that pairs of those rows decide the order of the columns. Thread-safe.
 */
final class CandidateTree {
  final Node root;

  private final ColumnSet route;
  private final long[][] lhs;

  /** Word-major, without the abandoned right-hand sides. A stale read only costs work. */
  private final long[][] openRhs;

  /** The candidates whose LHS contains {@code path}, of those that the parent has assigned. */
  static final class Node {
    /** The union of the open right-hand sides. A stale read only costs work. */
    final long[] rhs;

    final int[] candidates;

    /** The union of the words of an agree set must intersect this to violate a candidate. */
    long foldedColumns = -1;

    /** Null until the node is expanded. Its final fields make a read without the lock safe. */
    @Nullable Branches branches;

    private final @Nullable Node parent;
    private final ColumnSet path;

    private Node(@Nullable Node parent, ColumnSet path, int[] candidates, long[][] openRhs) {
      this.parent = parent;
      this.path = path;
      this.candidates = candidates;
      rhs = new long[openRhs.length];
      for (int w = 0; w < rhs.length; w++) {
        rhs[w] = uniteWords(openRhs[w], candidates);
      }
    }
  }

  /**
   * The candidates of a node, by their next column.
   *
   * @param children one for each of {@code columns}, in the same order
   * @param ownCandidates those whose LHS is the node's path
   */
  record Branches(long[] columns, int[] childColumns, Node[] children, int[] ownCandidates) {}

  CandidateTree(CandidateTask task) {
    route = task.route();
    lhs = task.candidates().lhs();
    openRhs = Arrays.stream(task.candidates().rhs()).map(long[]::clone).toArray(long[][]::new);
    root =
        new Node(null, route.retainBelow(0), IntStream.range(0, lhs[0].length).toArray(), openRhs);
  }

  ColumnSet getOpenRhs(int candidate) {
    return ColumnSet.read(openRhs, candidate);
  }

  /** Returns whether {@code agreeSet} lacks an open RHS of {@code candidate}. */
  boolean lacksOpenRhs(int candidate, long[] agreeSet) {
    long missing = 0;
    for (int w = 0; w < agreeSet.length; w++) {
      missing |= openRhs[w][candidate] & ~agreeSet[w];
    }
    return missing != 0;
  }

  /** Abandons the right-hand sides of an own candidate of {@code node} outside {@code agreeSet}. */
  synchronized void abandonRhs(Node node, int candidate, long[] agreeSet) {
    for (int w = 0; w < agreeSet.length; w++) {
      openRhs[w][candidate] &= agreeSet[w];
      for (Node ancestor = node; ancestor != null; ancestor = ancestor.parent) {
        Branches branches = Objects.requireNonNull(ancestor.branches);
        long union = uniteWords(openRhs[w], branches.ownCandidates);
        for (Node child : branches.children) {
          union |= child.rhs[w];
        }
        if (union == ancestor.rhs[w]) {
          break;
        }
        ancestor.rhs[w] = union;
      }
    }
  }

  /**
   * Returns the branches of {@code node}, and plans them if it has none.
   *
   * @param agreeSets word-major; those from {@code start} to before {@code end} are of pairs that
   *     agree on the node's path
   */
  Branches expandNode(Node node, long[][] agreeSets, int start, int end) {
    synchronized (node.candidates) {
      if (node.branches == null) {
        Branches branches = planBranches(node, new PairSample(agreeSets, start, end));
        if (branches.ownCandidates.length == 0) {
          long folded = 0;
          for (long word : branches.columns) {
            folded |= word;
          }
          node.foldedColumns = folded;
        }
        node.branches = branches;
      }
      return node.branches;
    }
  }

  private Branches planBranches(Node node, PairSample sample) {
    // The key bit is in no LHS, and stands for no further column.
    int[] nextColumns = new int[node.candidates.length];
    int[] counts = new int[lhs.length * Long.SIZE];
    long[] columns = new long[lhs.length];
    ColumnSet openRoute = route.minus(node.path);
    for (int i = 0; i < nextColumns.length; i++) {
      int candidate = node.candidates[i];
      ColumnSet choices =
          openRoute.isEmpty() ? ColumnSet.read(lhs, candidate).minus(node.path) : openRoute;
      int column = sample.chooseColumn(choices, getOpenRhs(candidate));
      nextColumns[i] = column;
      counts[column]++;
      columns[column / Long.SIZE] |= column == ItemBlock.KEY_BIT ? 0 : 1L << column;
    }
    int[] childColumns = new ColumnSet(columns).toArray();
    int[][] candidatesByColumn = new int[counts.length][];
    candidatesByColumn[ItemBlock.KEY_BIT] = new int[counts[ItemBlock.KEY_BIT]];
    for (int column : childColumns) {
      candidatesByColumn[column] = new int[counts[column]];
    }
    for (int i = 0; i < nextColumns.length; i++) {
      candidatesByColumn[nextColumns[i]][--counts[nextColumns[i]]] = node.candidates[i];
    }
    Node[] children = new Node[childColumns.length];
    for (int i = 0; i < children.length; i++) {
      int column = childColumns[i];
      children[i] = new Node(node, node.path.with(column), candidatesByColumn[column], openRhs);
    }
    return new Branches(columns, childColumns, children, candidatesByColumn[ItemBlock.KEY_BIT]);
  }

  private static long uniteWords(long[] words, int[] indexes) {
    long union = 0;
    for (int index : indexes) {
      union |= words[index];
    }
    return union;
  }
}
