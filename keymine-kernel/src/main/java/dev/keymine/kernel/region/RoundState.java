package dev.keymine.kernel.region;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.kernel.record.Witnesses;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** What the threads of a {@link RegionRound} share: rows, agree sets and plans. Thread-safe. */
final class RoundState {
  /** What twice the agree sets are expected to save of each unit of work, in scanned sets. */
  private static final int REPLAN_GAIN = 4;

  /**
   * The budgets apply between steps. One step can have millions of pairs, so it may exceed them
   * only by this factor.
   */
  private static final int HARD_LIMIT_FACTOR = 2;

  private static final int MIN_EXCESS_WITNESS_COUNT = 64;

  /** A screen takes at most this fraction of the memory that its tree has left. */
  private static final int MIN_FITTING_SCREEN_COUNT = 16;

  /** A batch of due nodes takes about one time slice, and each thread gets several. */
  private static final int MAX_DUE_BATCH_SIZE = 256;

  private static final int BATCHES_PER_THREAD = 4;

  final RegionState region;
  final KernelSelector kernels;
  final RoundTask task;
  final long[][] partitions;
  final RoundBudget budget;
  final RowComparator comparator;
  final RowComparator alignedComparator;
  final SetIndex sets;
  final Witnesses.Builder witnessRows;

  /**
   * Whether the records are partial. A reported pair then joins the {@link OpenPairs}, and refutes
   * nothing in this round.
   */
  final boolean listsPairs;

  /** Batches of nodes whose pending pairs are to be checked before any more groups are searched. */
  final Queue<List<PlanNode>> dueNodes = new ConcurrentLinkedQueue<>();

  private final BooleanSupplier cancelled;
  private final int @Nullable [] digestFields;

  /** By partition, the index of its first row in the round. */
  private final int[] partitionStarts;

  /** By partition and record, its index before the new records were moved, if that is needed. */
  private final int[] @Nullable [] givenIndexes;

  private final AtomicInteger witnessCount = new AtomicInteger();
  private final AtomicLong pendingPairCount = new AtomicLong();
  private final AtomicLong largeCopyRowCount = new AtomicLong();
  private final AtomicLong planningWork = new AtomicLong();
  private volatile PlanTree tree;
  private volatile boolean overflowed;

  /** The work since {@link #tree} was started. */
  @GuardedBy("this")
  private long treeWorkCount;

  /** The nodes that may have pending pairs, and are not due. */
  @GuardedBy("this")
  private final Set<PlanNode> waitingNodes = new HashSet<>();

  /** As {@link RoundResult#openRows}. */
  @GuardedBy("this")
  private final LongStream.Builder openRows = LongStream.builder();

  RoundState(
      RegionState region,
      RoundTask task,
      long[][] partitions,
      RoundBudget budget,
      BooleanSupplier cancelled) {
    this.region = region;
    kernels = region.kernels;
    this.task = task;
    listsPairs = region.isPartial(task);
    region.selectRecords(task);
    this.partitions = partitions;
    this.budget = budget;
    this.cancelled = cancelled;
    comparator = region.comparator;
    alignedComparator = region.alignedComparator;
    sets = region.sets;
    tree = region.tree;
    treeWorkCount = region.treeWorkCount;
    witnessRows = new Witnesses.Builder(comparator.setWordCount);
    digestFields = task.findDigestFields();
    givenIndexes = new int[partitions.length][];
    partitionStarts = new int[partitions.length];
    for (int i = 1; i < partitions.length; i++) {
      // The gap keeps the starts of empty partitions distinct.
      partitionStarts[i] = Math.addExact(partitionStarts[i - 1], countRows(i - 1) + 1);
    }
  }

  int countRows(int partition) {
    return (partitions[partition].length - 1) / comparator.recordWordCount;
  }

  /**
   * Returns whether the round has failed, is stopped or has overflowed, so that any work may be
   * left out.
   */
  boolean isCancelled() {
    return overflowed || cancelled.getAsBoolean();
  }

  /** Ends the round as an overflow does, once its plans exceed the task's limit. */
  void countPlanningWork(long work) {
    if (task.planningWorkLimit() != RoundTask.UNLIMITED_PLANNING_WORK
        && planningWork.addAndGet(work) > task.planningWorkLimit()) {
      overflowed = true;
    }
  }

  boolean hasExceededPlanningWorkLimit() {
    return planningWork.get() > task.planningWorkLimit();
  }

  PlanTree getTree() {
    return tree;
  }

  /** Returns whether {@code planTree} has not been replaced. */
  boolean isGrowing(PlanTree planTree) {
    return planTree.equals(tree);
  }

  /** Returns child {@code index} of {@code node}, unless it is unplanned or outdated. */
  @Nullable PlanNode findChild(PlanNode node, int index) {
    PlanNode child = node.findChild(index);
    return child != null && isGrowing(child.tree) ? child : null;
  }

  /** Turns the offsets of a pair of records of a partition into their indexes in the round. */
  long locatePair(int partition, long rows) {
    int first = partitionStarts[partition] + (int) (rows >>> 32) / comparator.recordWordCount;
    int second = partitionStarts[partition] + (int) rows / comparator.recordWordCount;
    return (long) first << 32 | second;
  }

  /** Reports the agree set of a located pair of {@code rows} that refutes something new. */
  void reportWitness(long[] agreeSet, long rows) {
    if (witnessCount.getAndIncrement()
        >= HARD_LIMIT_FACTOR * budget.maxWitnessCount() + MIN_EXCESS_WITNESS_COUNT) {
      overflowed = true;
      return;
    }
    if (listsPairs) {
      addOpenPair(findRow((int) (rows >>> 32)), findRow((int) rows));
      return;
    }

    region.addWitness(agreeSet);
    if (digestFields != null) {
      witnessRows.addWitness(
          agreeSet,
          computeDigest((int) (rows >>> 32), digestFields),
          computeDigest((int) rows, digestFields));
    }
  }

  /** See {@link GroupSplitter#moveNewRecordsFirst}. It must precede the search. */
  int moveNewRecordsFirst(int partition) {
    int[] indexes = IntStream.range(0, countRows(partition)).toArray();
    givenIndexes[partition] = listsPairs ? indexes : null;
    return GroupSplitter.moveNewRecordsFirst(partitions[partition], task.layout(), indexes);
  }

  /** Ends the round without a finished partition. */
  void cancelRound() {
    overflowed = true;
  }

  /** May be called only once. */
  synchronized long[] takeOpenRows() {
    return openRows
        .build()
        .map(row -> {
          int[] indexes = givenIndexes[(int) (row >>> 32)];
          return indexes == null ? row : (row & -1L << 32) | indexes[(int) row];
        })
        .toArray();
  }

  boolean isWitnessBudgetSpent() {
    return witnessCount.get() >= budget.maxWitnessCount() || isCancelled();
  }

  /** Returns whether pairs must be checked now, and not after the current step. */
  boolean hasExcessPendingPairs() {
    return pendingPairCount.get() > HARD_LIMIT_FACTOR * budget.maxPendingPairCount();
  }

  /** Returns whether {@code planTree} may keep a further plan before the current step ends. */
  boolean canKeepPlan(PlanTree planTree) {
    return isGrowing(planTree) && planTree.getByteCount() <= HARD_LIMIT_FACTOR * budget.treeBytes();
  }

  /** Returns the most columns of a screen's table. They get fewer as the tree fills its memory. */
  int getMaxTableColumnCount() {
    long freeBytes = budget.treeBytes() - tree.getByteCount();
    return Math.min(
        budget.maxTableColumnCount(),
        Math.getExponent((double) Math.max(1, freeBytes / MIN_FITTING_SCREEN_COUNT)));
  }

  /** Takes {@code rowCount} from {@link RoundBudget#largeCopyRowCount}, if as many are left. */
  boolean tryReserveCopy(int rowCount) {
    long limit = (long) budget.largeCopyRowCount() - rowCount;
    return rowCount == 0
        || largeCopyRowCount.getAndUpdate(count -> count <= limit ? count + rowCount : count)
            <= limit;
  }

  void countPendingPairs(int count) {
    pendingPairCount.addAndGet(count);
  }

  synchronized void addWaitingNode(PlanNode node) {
    waitingNodes.add(node);
  }

  /**
   * Starts a new tree if this one is too large, or new agree sets are likely to repay its plans.
   */
  synchronized void countWork(long workCount) {
    treeWorkCount += workCount;
    long setCount = region.countSets();
    double newShare = 1 - (double) tree.initialSetCount / setCount;
    boolean replans =
        tree.getByteCount() > budget.treeBytes()
            || newShare * (double) treeWorkCount * REPLAN_GAIN > (double) tree.getCost();
    if (replans) {
      tree.unlinkNodes();
      tree = new PlanTree(comparator.setWordCount, setCount);
      treeWorkCount = 0;
    }
    if (replans || pendingPairCount.get() > budget.maxPendingPairCount()) {
      queueWaitingNodes();
    }
  }

  /** Leaves the plans to the region's next round. */
  synchronized void savePlans() {
    region.tree = tree;
    region.treeWorkCount = treeWorkCount;
  }

  /** Makes all waiting nodes due, the most selective paths first, in batches of neighbors. */
  synchronized void queueWaitingNodes() {
    List<PlanNode> nodes = new ArrayList<>(waitingNodes);
    nodes.sort((first, second) -> Long.compareUnsigned(first.postOrderKey, second.postOrderKey));
    int batchSize =
        Math.min(
            MAX_DUE_BATCH_SIZE, nodes.size() / (BATCHES_PER_THREAD * budget.threadCount()) + 1);
    for (int start = 0; start < nodes.size(); start += batchSize) {
      dueNodes.add(nodes.subList(start, Math.min(nodes.size(), start + batchSize)));
    }
    waitingNodes.clear();
  }

  private synchronized void addOpenPair(long firstRow, long secondRow) {
    openRows.add(firstRow).add(secondRow);
  }

  /** Turns an index in the round into a row of {@link RoundResult#openRows}. */
  private long findRow(int rowIndex) {
    int position = Arrays.binarySearch(partitionStarts, rowIndex);
    int partition = position < 0 ? ~position - 1 : position;
    return (long) partition << 32 | (rowIndex - partitionStarts[partition]);
  }

  private long computeDigest(int rowIndex, int[] fields) {
    long row = findRow(rowIndex);
    return Witnesses.computeDigest(
        task.layout(),
        partitions[(int) (row >>> 32)],
        (int) row * comparator.recordWordCount,
        fields);
  }
}
