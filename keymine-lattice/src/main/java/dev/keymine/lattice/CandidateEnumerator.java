package dev.keymine.lattice;

import dev.keymine.common.Compute;
import java.util.ArrayList;
import java.util.Arrays;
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
 */
public final class CandidateEnumerator {
  /** After a task has copied this many sets, it forks its remaining subtrees. */
  private static final int TASK_WORK = 1 << 19;

  private static final double MIN_SHARING_FRACTION = 0.5;
  private static final int MIN_FORK_SET_COUNT = 8;

  private final int wordCount;
  private final int maxSize;
  private final long limit;
  private final Compute.TaskGroup tasks;
  private final Queue<Task> finishedTasks = new ConcurrentLinkedQueue<>();
  private final AtomicLong itemCount = new AtomicLong();
  private volatile boolean sizeLimited;
  private volatile boolean truncated;

  private CandidateEnumerator(int wordCount, int maxSize, long limit, Compute compute) {
    this.wordCount = wordCount;
    this.maxSize = maxSize;
    this.limit = limit;
    this.tasks = compute.createGroup();
  }

  /**
   * Returns the candidates of a region with required columns, or some of them if over {@code
   * limit}.
   */
  public static Candidates enumerateCandidates(
      NegativeCover cover, Region region, long limit, Compute compute) {
    int wordCount = cover.getRhs().words().length;
    CandidateEnumerator enumerator =
        new CandidateEnumerator(wordCount, region.maxSize(), limit, compute);
    enumerator.tasks.submit(() -> enumerator.new Task().start(cover, region));
    enumerator.tasks.await();
    List<SetList> lhs = new ArrayList<>();
    List<SetList> rhs = new ArrayList<>();
    for (Task task : enumerator.finishedTasks) {
      lhs.add(task.lhs);
      rhs.add(task.rhs);
    }
    enumerator.finishedTasks.clear();
    ItemBlock items = mergeEqualLhs(drainLists(wordCount, lhs), drainLists(wordCount, rhs));
    return new Candidates(
        items, enumerator.truncated || items.size() > limit, enumerator.sizeLimited);
  }

  /** Concatenates {@code lists} and empties it, so that the items never exist twice in full. */
  private static long[][] drainLists(int wordCount, List<SetList> lists) {
    long[][] sets = SetList.concatenate(wordCount, lists);
    lists.clear();
    return sets;
  }

  /** Unites the right-hand sides of an LHS that several subtrees found. */
  private static ItemBlock mergeEqualLhs(long[][] lhs, long[][] rhs) {
    // A slot holds one more than the index of a kept item.
    int[] slots = new int[Integer.highestOneBit(lhs[0].length + 1) * 4];
    int slotShift = Long.numberOfLeadingZeros(slots.length) + 1;
    int keptCount = 0;
    for (int i = 0; i < lhs[0].length; i++) {
      long hash = 0;
      for (long[] words : lhs) {
        hash = (hash ^ words[i] ^ words[i] >>> 29) * 0x9E3779B97F4A7C15L;
      }
      int slot = (int) (hash >>> slotShift);
      while (slots[slot] != 0 && !SetList.areEqual(lhs, slots[slot] - 1, i)) {
        slot = (slot + 1) & (slots.length - 1);
      }
      boolean isNew = slots[slot] == 0;
      if (isNew) {
        slots[slot] = ++keptCount;
      }
      int kept = slots[slot] - 1;
      for (int w = 0; w < lhs.length; w++) {
        lhs[w][kept] = lhs[w][i];
        rhs[w][kept] = rhs[w][i] | (isNew ? 0 : rhs[w][kept]);
      }
    }
    for (int w = 0; w < lhs.length && keptCount < lhs[w].length; w++) {
      lhs[w] = Arrays.copyOf(lhs[w], keptCount);
      rhs[w] = Arrays.copyOf(rhs[w], keptCount);
    }
    return new ItemBlock(lhs, rhs);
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
    final int[] listEnds;

    long[][] sets;
    @Nullable Node child;

    Node(int depth, int wordCount) {
      this.depth = depth;
      lhs = new long[wordCount];
      rhs = new long[wordCount];
      allowed = new long[wordCount];
      childAllowed = new long[wordCount];
      childRhs = new long[wordCount];
      listEnds = new int[depth + 1];
      sets = new long[wordCount][0];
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
        copy.sets[w] = Arrays.copyOf(sets[w], listEnds[depth]);
      }
      System.arraycopy(listEnds, 0, copy.listEnds, 0, listEnds.length);
      return copy;
    }
  }

  private final class Task {
    final SetList lhs = new SetList(wordCount);
    final SetList rhs = new SetList(wordCount);
    private final long[] unrefuted = new long[wordCount];
    private long work;

    void start(NegativeCover cover, Region region) {
      Node node = new Node(0, wordCount);
      node.sets = cover.getSets().getWords();
      node.listEnds[0] = cover.getSets().size();
      System.arraycopy(cover.getRhs().words(), 0, node.rhs, 0, wordCount);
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
      if (itemCount.get() <= limit) {
        expandNode(node);
        finishEnumeration();
      } else {
        truncated = true;
      }
    }

    private void finishEnumeration() {
      itemCount.addAndGet(lhs.size());
      finishedTasks.add(this);
    }

    private void expandNode(Node node) {
      int edge;
      do {
        // The right-hand sides that this set refutes need a column that it lacks.
        edge = chooseEdge(node);
        boolean shared = isWorthSharing(node, edge);
        for (int w = 0; w < wordCount; w++) {
          node.childAllowed[w] = node.allowed[w] & node.sets[w][edge];
          node.childRhs[w] = shared ? node.rhs[w] : node.rhs[w] & ~node.sets[w][edge];
        }
        for (int w = 0; w < wordCount; w++) {
          for (long rest = node.allowed[w] & ~node.sets[w][edge]; rest != 0; rest &= rest - 1) {
            int column = w * Long.SIZE + Long.numberOfTrailingZeros(rest);
            if (evaluateChild(node, column, true)) {
              if (buildChild(node, column)) {
                visitChildren(node.getChild());
              }
              node.childAllowed[w] |= 1L << column;
            }
          }
          node.allowed[w] &= shared ? node.sets[w][edge] : -1;
        }
      } while (SetList.retainMembers(node.sets, edge, node.rhs));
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
      return SetList.countMissing(node.sets, edge, node.rhs) >= MIN_SHARING_FRACTION * rhsCount;
    }

    private void visitChildren(Node node) {
      work += node.listEnds[node.depth] + 32;
      if (work > TASK_WORK && (node.listEnds[0] >= MIN_FORK_SET_COUNT || work > 4L * TASK_WORK)) {
        Node copy = node.copy();
        tasks.fork(() -> new Task().resumeNode(copy));
      } else {
        expandNode(node);
      }
    }

    /** Returns the refuting set that lacks the fewest allowed columns. */
    private int chooseEdge(Node node) {
      int best = 0;
      int bestCount = Integer.MAX_VALUE;
      for (int i = 0; i < node.listEnds[0]; i++) {
        int count = SetList.countMissing(node.sets, i, node.allowed);
        if (count < bestCount && SetList.countMissing(node.sets, i, node.rhs) > 0) {
          best = i;
          bestCount = count;
        }
      }
      return best;
    }

    /**
     * Computes the right-hand sides of the child, and returns whether a superset can be minimal.
     */
    private boolean evaluateChild(Node node, int column, boolean report) {
      Node child = node.getChild();
      long[] test = node.sets[column >>> 6];
      long anyUnrefuted = 0;
      long anyRefuted = 0;
      for (int w = 0; w < wordCount; w++) {
        long[] words = node.sets[w];
        long columnBit = w == column >>> 6 ? 1L << column : 0;
        long commonWith = -1;
        long commonWithout = -1;
        for (int i = 0; i < node.listEnds[0]; i++) {
          long lacks = (test[i] >>> column & 1) - 1;
          commonWith &= words[i] | lacks;
          commonWithout &= words[i] | ~lacks;
        }
        long minimal = node.childRhs[w] & ~columnBit & ~commonWithout;
        for (int list = 1; list <= node.depth && minimal != 0; list++) {
          long unproven = minimal;
          int end = node.listEnds[list];
          int i = node.listEnds[list - 1];
          while (unproven != 0 && i < end) {
            unproven &= words[i] | ((test[i] >>> column & 1) - 1);
            i++;
          }
          minimal &= ~unproven;
        }
        child.lhs[w] = node.lhs[w] | columnBit;
        child.rhs[w] = minimal & ~commonWith;
        unrefuted[w] = minimal & commonWith;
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
      int parentSetCount = node.listEnds[node.depth];
      if (child.sets[0].length <= parentSetCount) {
        child.sets = new long[wordCount][parentSetCount + parentSetCount / 4 + 1];
      }
      System.arraycopy(node.childAllowed, 0, child.allowed, 0, wordCount);
      int end =
          SetList.copyRefuting(node.sets, 0, node.listEnds[0], column, 1, child.rhs, child.sets, 0);
      child.listEnds[0] = end;
      for (int i = 0; i < end; i++) {
        if (SetList.countMissing(child.sets, i, child.allowed) == 0
            && !SetList.retainMembers(child.sets, i, child.rhs)) {
          return false;
        }
      }
      if (child.depth >= maxSize) {
        sizeLimited = true;
        return false;
      }
      end =
          SetList.copyRefuting(
              node.sets, 0, node.listEnds[0], column, 0, child.rhs, child.sets, end);
      child.listEnds[1] = end;
      for (int list = 1; list <= node.depth; list++) {
        end =
            SetList.copyRefuting(
                node.sets,
                node.listEnds[list - 1],
                node.listEnds[list],
                column,
                1,
                child.rhs,
                child.sets,
                end);
        child.listEnds[list + 1] = end;
      }
      return true;
    }
  }
}
