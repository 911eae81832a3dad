package dev.keymine.kernel.region;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.kernel.region.BranchPlanner.Branch;
import dev.keymine.lattice.ColumnSet;
import java.lang.invoke.VarHandle;
import java.lang.ref.WeakReference;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The plans that a round keeps, so that each serves all groups and threads. Thread-safe.
 *
 * <p>A flat table repeats them as a decision tree for pairs. A node starts with the set of its
 * branch columns and the key bit. An entry follows for each branch, and a last one for the pairs
 * that agree on none. An entry has the right-hand sides of which a pair must differ on one, the
 * child's {@link SetFilter#required}, and a link: the offset of the child or, for a pair that has
 * to wait at this node, the complement of the node's index.
 */
final class PlanTree {
  private static final int SCREEN_COST_PER_BYTE = 32;
  private static final int BYTES_PER_NODE_WORD = 1024;
  private static final int BYTES_PER_BRANCH_WORD = 128;

  /** The number of agree sets that were known when the tree was started. */
  final long initialSetCount;

  private final int wordCount;
  private volatile long[] table = new long[64];
  private volatile PlanNode[] nodes = new PlanNode[4];

  @GuardedBy("this")
  private int tableSize;

  @GuardedBy("this")
  private int nodeCount;

  @GuardedBy("this")
  private long byteCount;

  @GuardedBy("this")
  private long cost;

  PlanTree(int wordCount, long initialSetCount) {
    this.wordCount = wordCount;
    this.initialSetCount = initialSetCount;
  }

  /** Links may change while the table is read. An acquire fence must follow the read of a link. */
  long[] getTable() {
    return table;
  }

  PlanNode getNode(int index) {
    return nodes[index];
  }

  /** Returns a bound of the indexes of the nodes, which is at most twice their number or 4. */
  int getNodeCapacity() {
    return nodes.length;
  }

  synchronized long getByteCount() {
    return byteCount;
  }

  /** Returns the sum of {@link PlanNode#cost}. */
  synchronized long getCost() {
    return cost;
  }

  /** Adds a node, which replaces child {@code branchIndex} of {@code parent}. */
  synchronized PlanNode addNode(
      Plan plan,
      @Nullable PlanNode parent,
      int branchIndex,
      int remainingRouteLength,
      long nodeCost) {
    PlanNode node =
        new PlanNode(this, plan, parent, branchIndex, remainingRouteLength, nodeCost, tableSize);
    int end = findEntry(tableSize, plan.branches().size() + 1, wordCount);
    if (end > table.length) {
      table = Arrays.copyOf(table, 2 * end);
    }
    PlanNode[] allNodes = nodeCount < nodes.length ? nodes : Arrays.copyOf(nodes, 2 * nodeCount);
    allNodes[nodeCount] = node;
    nodes = allNodes;
    writeNode(plan, ~nodeCount++);
    byteCount +=
        wordCount * (BYTES_PER_NODE_WORD + (long) BYTES_PER_BRANCH_WORD * plan.branches().size());
    cost += nodeCost;
    if (parent != null) {
      attachNode(node, parent);
    }
    return node;
  }

  /** Makes a node of this tree a child of {@code parent}, which may be in an older tree. */
  synchronized void attachNode(PlanNode node, PlanNode parent) {
    node.parent = new WeakReference<>(parent);
    parent.setChild(node.branchIndex, node);
    // Under a limit, a pair belongs to every branch that it agrees on, so it takes no link.
    if (equals(parent.tree) && !parent.plan.region().isLimited()) {
      VarHandle.releaseFence();
      int entry = findEntry(parent.offset, node.branchIndex, wordCount);
      table[entry + wordCount] = node.filter.required;
      table[entry + wordCount + 1] = node.offset;
    }
  }

  synchronized void setScreen(PlanNode node, PairScreen screen) {
    PairScreen previous = node.screen;
    node.screen = screen;
    byteCount +=
        screen.patterns.getByteCount() - (previous == null ? 0 : previous.patterns.getByteCount());
    cost += node.cost + (long) SCREEN_COST_PER_BYTE * screen.patterns.getByteCount();
  }

  /** Removes the references between the nodes, of which searches keep only their own paths. */
  synchronized void unlinkNodes() {
    for (int i = 0; i < nodeCount; i++) {
      PlanNode parent = nodes[i].parent.get();
      if (parent != null) {
        parent.setChild(nodes[i].branchIndex, null);
      }
    }
  }

  static int findEntry(int offset, int branchIndex, int wordCount) {
    return offset + wordCount + branchIndex * (wordCount + 2);
  }

  @GuardedBy("this")
  private void writeNode(Plan plan, int link) {
    long[] columns = new long[wordCount];
    columns[0] = SetBuffer.KEY_SET;
    for (Branch branch : plan.branches()) {
      columns[branch.column() >>> 6] |= 1L << branch.column();
    }
    writeSet(new ColumnSet(columns));
    ColumnSet rhs = plan.open();
    for (int i = 0; plan.region().isLimited() && i < plan.branches().size(); i++) {
      rhs = rhs.union(plan.branches().get(i).rhs());
    }
    for (Branch branch : plan.branches()) {
      writeEntry(rhs.union(branch.rhs()), link);
    }
    writeEntry(plan.open(), link);
  }

  @GuardedBy("this")
  private void writeEntry(ColumnSet rhs, int link) {
    writeSet(rhs);
    table[tableSize++] = SetBuffer.KEY_SET;
    table[tableSize++] = link;
  }

  @GuardedBy("this")
  private void writeSet(ColumnSet set) {
    System.arraycopy(set.words(), 0, table, tableSize, wordCount);
    tableSize += wordCount;
  }
}
