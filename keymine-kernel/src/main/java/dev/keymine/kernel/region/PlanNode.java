package dev.keymine.kernel.region;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/**
 * A plan that a {@link PlanTree} keeps, with the pairs that wait for its agree sets. Thread-safe.
 */
final class PlanNode {
  private static final long[] NO_WORDS = {};
  private static final WeakReference<PlanNode> NO_PARENT = new WeakReference<>(null);

  private static final int KEY_DIGIT_BITS = 5;

  final PlanTree tree;
  final Plan plan;

  /**
   * The node of which this is branch {@link #branchIndex}, if any. It must not keep an old tree.
   */
  volatile WeakReference<PlanNode> parent = NO_PARENT;

  final int branchIndex;

  /** The route columns that are left to split by. A node with any has only the next as a branch. */
  final int remainingRouteLength;

  /** What selecting the node's agree sets and planning costs, in scanned sets. */
  final long cost;

  /** Where the tree's table has this node. */
  final int offset;

  /** The more branches a pair agrees on, the more often its rows are split again. */
  final double depthFactor;

  /** Accepts the pairs of the region that agree on a branch or differ on an open RHS, at least. */
  final SetFilter filter;

  /**
   * The branch indexes from the root to this node as digits, followed by ones. In unsigned order,
   * each subtree is contiguous, and ends with its root. Deep nodes may share a key.
   */
  final long postOrderKey;

  private final int depth;

  /** How many agree sets its region had when they were last selected. */
  volatile int setCount;

  volatile @Nullable PairScreen screen;

  /** What the groups that a screen could take have cost. Threads may lose each other's updates. */
  float groupCost;

  /** The {@link #groupCost} at which a screen with a larger table is planned. */
  float nextScreenCost;

  private final AtomicReferenceArray<PlanNode> children;

  /** Pair after pair, so that adding one touches little memory. */
  @GuardedBy("this")
  private long[] pendingWords = NO_WORDS;

  @GuardedBy("this")
  private int pendingCount;

  PlanNode(
      PlanTree tree,
      Plan plan,
      @Nullable PlanNode parentNode,
      int branchIndex,
      int remainingRouteLength,
      long cost,
      int offset) {
    this.tree = tree;
    this.plan = plan;

    this.branchIndex = branchIndex;
    this.remainingRouteLength = remainingRouteLength;
    this.cost = cost;
    this.offset = offset;
    depth = parentNode == null ? 0 : parentNode.depth + 1;
    long digitComplement = Math.max(1, (1 << KEY_DIGIT_BITS) - 1 - branchIndex);
    int shift = Math.max(0, Long.SIZE - KEY_DIGIT_BITS * depth);
    postOrderKey = parentNode == null ? -1 : parentNode.postOrderKey & ~(digitComplement << shift);
    children = new AtomicReferenceArray<>(plan.branches().size());
    double factor = 1;
    long requiredColumns = plan.open().isEmpty() ? 0 : SetBuffer.KEY_SET;
    long[] rhs = plan.open().words().clone();
    for (Branch branch : plan.branches()) {
      requiredColumns |= 1L << branch.column();
      for (int w = 0; w < rhs.length; w++) {
        rhs[w] |= branch.rhs().words()[w];
      }
      factor *= 1 + plan.order().agreementRates()[branch.column()] / 2;
    }
    depthFactor = factor;
    PairRegion region = plan.region();
    filter =
        new SetFilter(
            region.path().words(),
            region.path().union(region.excluded()).words(),
            rhs,
            requiredColumns);
  }

  @Nullable PlanNode findChild(int index) {
    return children.get(index);
  }

  void setChild(int index, @Nullable PlanNode child) {
    children.set(index, child);
  }

  /** Removes the {@code pairs} of its region that a screen of this node or an ancestor rejects. */
  void removeRejectedPairs(SetBuffer pairs) {
    for (PlanNode node = this; node != null && pairs.size > 0; node = node.parent.get()) {
      PairScreen nodeScreen = node.screen;
      if (nodeScreen != null) {
        nodeScreen.patterns.removeRejectedPairs(pairs);
      }
    }
  }

  /** Appends {@code pairs}, and returns the number of pending pairs. */
  synchronized int addPendingPairs(SetBuffer pairs) {
    int stride = pairs.words.length;
    int start = pendingCount * stride;
    int end = start + pairs.size * stride;
    if (end > pendingWords.length) {
      pendingWords = Arrays.copyOf(pendingWords, end + start + 16 * stride);
    }
    for (int w = 0; w < stride; w++) {
      long[] words = pairs.words[w];
      for (int i = 0; i < pairs.size; i++) {
        pendingWords[start + i * stride + w] = words[i];
      }
    }
    pendingCount += pairs.size;
    return pendingCount;
  }

  /** Moves the pending pairs to {@code target}, whose pairs they replace. */
  synchronized void takePendingPairs(SetBuffer target) {
    target.size = 0;
    target.reserveSets(pendingCount);
    target.size = pendingCount;
    for (int w = 0; w < target.words.length; w++) {
      long[] words = target.words[w];
      for (int i = 0; i < pendingCount; i++) {
        words[i] = pendingWords[i * target.words.length + w];
      }
    }
    pendingWords = NO_WORDS;
    pendingCount = 0;
  }
}
