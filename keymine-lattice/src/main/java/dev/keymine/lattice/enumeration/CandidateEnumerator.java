package dev.keymine.lattice.enumeration;

import dev.keymine.common.CallerFirstCompute;
import dev.keymine.common.Compute;
import dev.keymine.lattice.ColumnSet;
import dev.keymine.lattice.ItemBlock;
import dev.keymine.lattice.NegativeCover;
import dev.keymine.lattice.Region;
import dev.keymine.lattice.SetList;
import dev.keymine.lattice.SetMatrix;
import dev.keymine.lattice.SetSelection;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates minimal hitting sets with MMCS (Murakami and Uno), for all right-hand sides in one
 * tree, so that each left-hand side is visited once.
 *
 * <p>A node holds the agree sets that contain its LHS, which refute it, and for each LHS column the
 * <em>critical</em> sets that lack only that column, which prove that the column is needed.
 * journal/enumeration.md has the measurements.
 */
public final class CandidateEnumerator {
  /** After a task has filtered this many blocks of sets, it forks its remaining subtrees. */
  private static final int TASK_WORK = 1 << 17;

  /** The fixed cost of a node, in the unit of {@link #TASK_WORK}. */
  private static final int NODE_WORK = 256;

  private static final long REFUTING_SET_WORK = 16;

  /**
   * Tasks count an LHS once for each subtree that finds it, so a small limit is applied after
   * merging.
   */
  private static final int MIN_TRUNCATION_COUNT = 4096;

  private static final int MAX_SMALL_COVER_SIZE = 4096;
  private static final double MIN_SHARING_FRACTION = 0.5;

  /** A subtree with fewer refuting sets is too small to pay for a fork. */
  private static final int MIN_FORK_SET_COUNT = 8;

  /** Forked tasks together hold at most this many copies of the cover, within the two limits. */
  private static final int FORK_COVER_COPY_COUNT = 6;

  private static final long MIN_FORK_BYTES = 2 << 20;
  private static final long MAX_FORK_BYTES = 256 << 20;

  /** A block takes 16 bytes, and recurs in the lists of some descendants. */
  private static final int BYTES_PER_BLOCK = 64;

  private final int wordCount;
  private final int maxSize;
  private final long limit;
  private final Compute.TaskGroup tasks;
  private final Queue<Task> finishedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong itemCount = new AtomicLong();
  private final AtomicLong freeForkBytes;
  private final AtomicLong remainingWork;
  private volatile boolean sizeLimited;
  private volatile boolean truncated;

  private CandidateEnumerator(
      NegativeCover cover, Region region, long limit, long maxWork, Compute compute) {
    this.remainingWork = new AtomicLong(maxWork);
    this.wordCount = cover.getRhs().words().length;
    this.maxSize = region.maxSize();
    int setCount = cover.getMatrix(compute).getSets()[0].length;
    long coverBytes = (long) setCount * wordCount * Long.BYTES;
    this.freeForkBytes =
        new AtomicLong(
            Math.clamp(FORK_COVER_COPY_COUNT * coverBytes, MIN_FORK_BYTES, MAX_FORK_BYTES));
    this.limit = Math.max(limit, MIN_TRUNCATION_COUNT);
    this.tasks =
        (setCount <= MAX_SMALL_COVER_SIZE ? new CallerFirstCompute(compute) : compute)
            .createGroup();
  }

  /**
   * Returns the candidates of a region with required columns, or some of them if over {@code
   * limit}.
   */
  public static Candidates enumerateCandidates(
      NegativeCover cover, Region region, long limit, Compute compute) {
    return enumerateCandidates(cover, region, limit, Long.MAX_VALUE, compute);
  }

  /** As the other overload, but it also overflows after {@code maxWork}, in about nanoseconds. */
  public static Candidates enumerateCandidates(
      NegativeCover cover, Region region, long limit, long maxWork, Compute compute) {
    int wordCount = cover.getRhs().words().length;
    CandidateEnumerator enumerator =
        new CandidateEnumerator(cover, region, limit, maxWork, compute);
    SetMatrix matrix = cover.getMatrix(compute);
    enumerator.tasks.submit(() -> enumerator.new Task().start(matrix, cover.getRhs(), region));
    enumerator.tasks.await();
    List<SetList> lhs = new ArrayList<>();
    List<SetList> rhs = new ArrayList<>();
    for (Task task : enumerator.finishedTasks) {
      lhs.add(task.lhs);
      rhs.add(task.rhs);
    }
    enumerator.finishedTasks.clear();
    ItemBlock items =
        new ItemBlock(drainLists(wordCount, lhs), drainLists(wordCount, rhs)).mergeEqualLhs();
    return new Candidates(
        items, enumerator.truncated || items.size() > limit, enumerator.sizeLimited);
  }

  /** Concatenates {@code lists} and empties it, so that the items never exist twice in full. */
  private static long[][] drainLists(int wordCount, List<SetList> lists) {
    long[][] sets = SetList.concatenate(wordCount, lists);
    lists.clear();
    return sets;
  }

  private static final class Node {
    final int depth;
    final long[] lhs;

    /** The right-hand sides that are refuted here, and for which every LHS column is needed. */
    final long[] rhs;

    /** The columns that the subtree may add. */
    final long[] allowed;

    final long[] childAllowed;

    /** The part of {@link #rhs} that the current children are for. */
    final long[] childRhs;

    /** List 0 has the refuting sets, and the others the critical sets, the newest column first. */
    final SetSelection[] lists;

    int refutingCount;
    @Nullable Node child;

    Node(int depth, int wordCount) {
      this.depth = depth;
      lhs = new long[wordCount];
      rhs = new long[wordCount];
      allowed = new long[wordCount];
      childAllowed = new long[wordCount];
      childRhs = new long[wordCount];
      lists = new SetSelection[depth + 1];
      for (int i = 0; i <= depth; i++) {
        lists[i] = new SetSelection();
      }
    }

    /** Returns the buffer for the children of this node, which they use in turn. */
    Node getChild() {
      if (child == null) {
        child = new Node(depth + 1, lhs.length);
      }
      return child;
    }

    Node copy() {
      Node copy = new Node(depth, lhs.length);
      for (int w = 0; w < lhs.length; w++) {
        copy.lhs[w] = lhs[w];
        copy.rhs[w] = rhs[w];
        copy.allowed[w] = allowed[w];
      }
      for (int i = 0; i <= depth; i++) {
        copy.lists[i] = lists[i].copy();
      }
      copy.refutingCount = refutingCount;
      return copy;
    }

    /** Estimates the memory of a task for this subtree. */
    long estimateTaskBytes() {
      long bytes = 0;
      for (SetSelection list : lists) {
        bytes += BYTES_PER_BLOCK * (list.getBlockCount() + 2L);
      }
      return bytes;
    }
  }

  private final class Task {
    final SetList lhs = new SetList(wordCount);
    final SetList rhs = new SetList(wordCount);
    private final long[] unrefuted = new long[wordCount];
    private long work;
    private long nextLimitCheckWork = TASK_WORK;
    private long countedWork;
    private int countedItemCount;

    void start(SetMatrix matrix, ColumnSet coverRhs, Region region) {
      Node node = new Node(0, wordCount);
      node.lists[0].selectAll(matrix);
      System.arraycopy(coverRhs.words(), 0, node.rhs, 0, wordCount);
      ColumnSet allowed = region.allowed().union(region.required());
      int[] required = region.required().toArray();
      boolean open = true;
      for (int i = required.length - 1; i >= 0 && open; i--) {
        allowed = allowed.without(required[i]);
        System.arraycopy(allowed.words(), 0, node.childAllowed, 0, wordCount);
        System.arraycopy(node.rhs, 0, node.childRhs, 0, wordCount);
        open = evaluateChild(node, required[i], i == 0) && buildChild(node, required[i]);
        node = node.getChild();
      }
      if (open) {
        expandNode(node);
      }
      finishEnumeration();
    }

    void resumeNode(Node node) {
      checkLimit();
      expandNode(node);
      finishEnumeration();
    }

    private void finishEnumeration() {
      remainingWork.addAndGet(countedWork - work);
      if (lhs.size() > 0) {
        itemCount.addAndGet(lhs.size() - countedItemCount);
        finishedTasks.add(this);
      }
    }

    /** Stops all tasks if they exceed {@code limit} items or their work, or one has failed. */
    private void checkLimit() {
      if (itemCount.addAndGet(lhs.size() - countedItemCount) > limit
          || remainingWork.addAndGet(countedWork - work) < 0
          || tasks.hasFailed()) {
        truncated = true;
      }
      countedItemCount = lhs.size();
      countedWork = work;
    }

    private void expandNode(Node node) {
      if (truncated) {
        return;
      }
      long[][] sets = node.lists[0].getSets();
      int edge = 0;
      boolean allowedChanged = true;
      do {
        // The right-hand sides that this set refutes need a column that it lacks.
        edge =
            allowedChanged
                ? node.lists[0].findSmallestEdge(node.allowed, node.rhs)
                : node.lists[0].findNextEdge(edge, node.allowed, node.rhs);
        boolean shared = isWorthSharing(node, edge);
        allowedChanged = shared;
        for (int w = 0; w < wordCount; w++) {
          node.childAllowed[w] = node.allowed[w] & sets[w][edge];
          node.childRhs[w] = shared ? node.rhs[w] : node.rhs[w] & ~sets[w][edge];
        }
        for (int w = 0; w < wordCount; w++) {
          for (long rest = node.allowed[w] & ~sets[w][edge]; rest != 0; rest &= rest - 1) {
            int column = w * Long.SIZE + Long.numberOfTrailingZeros(rest);
            if (evaluateChild(node, column, true)) {
              if (buildChild(node, column)) {
                visitChildren(node.getChild());
              }
              node.childAllowed[w] |= 1L << column;
            }
          }
          node.allowed[w] &= shared ? sets[w][edge] : -1;
        }
      } while (SetList.retainMembers(sets, edge, node.rhs));
    }

    /**
     * Returns whether the children also serve the right-hand sides that {@code edge} does not
     * refute. That visits each LHS once for all of them, but forces columns on them that they may
     * not need.
     */
    private boolean isWorthSharing(Node node, int edge) {
      int rhsCount = 0;
      for (long word : node.rhs) {
        rhsCount += Long.bitCount(word);
      }
      return SetList.countMissing(node.lists[0].getSets(), edge, node.rhs)
          >= MIN_SHARING_FRACTION * rhsCount;
    }

    private void visitChildren(Node node) {
      work +=
          node.lists[node.depth].getBlockCount()
              + NODE_WORK
              + REFUTING_SET_WORK * wordCount * node.refutingCount;
      if (work > nextLimitCheckWork) {
        nextLimitCheckWork = work + TASK_WORK;
        checkLimit();
      }
      long maxWork = node.refutingCount >= MIN_FORK_SET_COUNT ? TASK_WORK : 16L * TASK_WORK;
      if (work <= maxWork || !tryFork(node)) {
        expandNode(node);
      }
    }

    /** Forks the subtree of {@code node}, unless that would exceed the memory for forked tasks. */
    private boolean tryFork(Node node) {
      long bytes = node.estimateTaskBytes();
      if (freeForkBytes.addAndGet(-bytes) < 0) {
        freeForkBytes.addAndGet(bytes);
        return false;
      }
      Node copy = node.copy();
      tasks.fork(() -> {
        new Task().resumeNode(copy);
        freeForkBytes.addAndGet(bytes);
      });
      return true;
    }

    /**
     * Computes the right-hand sides of the child, and returns whether a superset can be minimal.
     */
    private boolean evaluateChild(Node node, int column, boolean report) {
      Node child = node.getChild();
      long anyUnrefuted = 0;
      long anyRefuted = 0;
      for (int w = 0; w < wordCount; w++) {
        long columnBit = w == column >>> 6 ? 1L << column : 0;
        long minimal = node.childRhs[w] & ~columnBit;
        // The critical sets of the new column are the refuting sets that lack it.
        for (int list = 0; list <= node.depth && minimal != 0; list++) {
          minimal &= ~node.lists[list].intersectMatching(column, list > 0, w, minimal);
        }
        unrefuted[w] = minimal == 0 ? 0 : node.lists[0].intersectMatching(column, true, w, minimal);
        child.lhs[w] = node.lhs[w] | columnBit;
        child.rhs[w] = minimal & ~unrefuted[w];
        anyUnrefuted |= unrefuted[w];
        anyRefuted |= child.rhs[w];
      }
      if (anyUnrefuted != 0 && report) {
        lhs.add(child.lhs);
        rhs.add(unrefuted);
      }
      return anyRefuted != 0;
    }

    /** Fills the lists of the evaluated child, unless its subtree has no candidate. */
    private boolean buildChild(Node node, int column) {
      if (node.depth + 1 >= maxSize && sizeLimited) {
        return false;
      }
      Node child = node.getChild();
      for (int w = 0; w < wordCount; w++) {
        child.allowed[w] = node.childAllowed[w];
      }
      child.lists[0].selectMatching(node.lists[0], column, true);
      child.refutingCount = child.lists[0].pruneRefuting(child.allowed, child.rhs);
      if (child.refutingCount == 0) {
        return false;
      }
      if (child.depth >= maxSize) {
        sizeLimited = true;
        return false;
      }
      for (int list = 0; list <= node.depth; list++) {
        child.lists[list + 1].selectMatching(node.lists[list], column, list > 0);
      }
      return true;
    }
  }
}
