package dev.keymine.engine.validation;

import dev.keymine.common.CallerFirstCompute;
import dev.keymine.common.Compute;
import dev.keymine.common.Futures;
import dev.keymine.engine.worker.Memory;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.AnomalyTable;
import dev.keymine.lattice.CandidateTrie;
import dev.keymine.lattice.MaximalSetFilter;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One reducer's validation of one batch of candidates: the state that its tasks share. */
final class ValidationRound {
  /** A task hands over what it has left once it has run for this long. */
  static final long TIME_SLICE_NANOS = 4_000_000;

  /** How many witnesses a group that is too large for all its pairs gives. */
  private static final int MAX_SAMPLED_WITNESS_COUNT = 64;

  /** A round with at most this many rows and candidates starts on the calling thread. */
  private static final int MAX_SMALL_ROUND_SIZE = 256;

  final ValidateRows.Task task;
  final ValidationLimits limits;
  final RowComparator comparator;
  final int routeSize;
  final AnomalyTable anomalyTable;
  final CandidateTrie root;
  private final AgreeSetCache testedSets;

  private final Compute.TaskGroup tasks;
  private final AgreeSetCollector witnesses;
  private final AtomicInteger witnessCount = new AtomicInteger();
  private final AtomicLong freeForkBytes;

  // Guarded by this. Work runs only in a workspace, which bounds the number of threads.
  private final Deque<Work> queuedWork = new ArrayDeque<>();
  private final Deque<Workspace> idleWorkspaces = new ArrayDeque<>();

  /** By partition. Tasks only ever clear it, and it is read after all have ended. */
  private final boolean[] finished;

  private volatile boolean budgetSpent;

  private record Work(int partition, Consumer<Workspace> action) {}

  private ValidationRound(
      ValidateRows.Task task,
      RoundBudget budget,
      RowComparator comparator,
      CandidateTrie root,
      int partitionCount,
      Compute.TaskGroup tasks) {
    this.task = task;
    limits = budget.limits();
    this.root = root;
    testedSets = new AgreeSetCache(task, budget.cacheBits());
    this.comparator = comparator;
    routeSize = task.route().size();
    anomalyTable = new AnomalyTable(task.anomalies(), task.candidates().wordCount());
    this.tasks = tasks;
    witnesses = new AgreeSetCollector(task.candidates().wordCount());
    freeForkBytes = new AtomicLong(budget.forkBytes());
    finished = new boolean[partitionCount];
    Arrays.fill(finished, true);
  }

  /**
   * Validates the partitions that are not {@code skipped}, within a reservation in {@code memory}.
   */
  static ValidateRows.Reply validatePartitions(
      ValidateRows.Task task,
      long[][] partitions,
      boolean[] skipped,
      Memory memory,
      Compute pooled) {
    int wordCount = task.input().layout().getWordCount();
    int[] rowCounts = new int[partitions.length];
    Arrays.setAll(rowCounts, i -> skipped[i] ? 0 : (partitions[i].length - 1) / wordCount);
    long rowCount = 0;
    for (int count : rowCounts) {
      rowCount += count;
    }
    boolean small = Math.max(rowCount, task.candidates().size()) <= MAX_SMALL_ROUND_SIZE;
    Compute compute = small ? new CallerFirstCompute(pooled) : pooled;
    RoundBudget budget =
        RoundBudget.create(
            task, rowCounts, rowCount, memory.getCapacityBytes(), compute.getThreadCount());
    memory.reserve(budget.totalBytes());
    try {
      Compute.TaskGroup tasks = compute.createGroup();
      RowComparator comparator = new RowComparator(task);
      CompletableFuture<List<SplitNode>> joinRoots =
          budget.filterBits() == 0
              ? CompletableFuture.completedFuture(List.of())
              : CompletableFuture.supplyAsync(
                  () ->
                      JoinPlan.createRoots(
                          task, comparator, budget.filterBits(), partitions, rowCounts),
                  tasks::submit);
      CompletableFuture<ValidationRound> started =
          CompletableFuture.supplyAsync(
                  () -> CandidateTrie.create(task.candidates(), task.weights(), task.anomalies()),
                  tasks::submit)
              .thenApply(root ->
                  new ValidationRound(task, budget, comparator, root, partitions.length, tasks))
              .thenCombine(
                  joinRoots,
                  (round, roots) -> {
                    round.queuePartitions(
                        roots.isEmpty() ? List.of(new TrieSplitNode(round.root, 0)) : roots,
                        partitions,
                        rowCounts);
                    round.addWorkspaces(budget.threadCount());
                    return round;
                  });
      tasks.await();
      ValidationRound round = Futures.await(started);
      long[][] agreeSets =
          MaximalSetFilter.retainMaximal(round.witnesses.toArrays(), task.coverRhs(), compute);
      return new ValidateRows.Reply(agreeSets, round.finished);
    } finally {
      memory.release(budget.totalBytes());
    }
  }

  /** Queues {@code action} ahead of all other work. It must hold no copy of rows. */
  synchronized void fork(int partition, Consumer<Workspace> action) {
    queuedWork.addFirst(new Work(partition, action));
    if (!idleWorkspaces.isEmpty()) {
      startTask(idleWorkspaces.removeFirst());
    }
  }

  /** Returns whether a forked task may hold {@code bytes}. If so, it must release them. */
  boolean tryReserveForkBytes(long bytes) {
    if (freeForkBytes.get() < bytes) {
      return false;
    }
    boolean reserved = freeForkBytes.addAndGet(-bytes) >= 0;
    if (!reserved) {
      releaseForkBytes(bytes);
    }
    return reserved;
  }

  void releaseForkBytes(long bytes) {
    freeForkBytes.addAndGet(bytes);
  }

  /** Reports some adjacent pairs of {@code rows[start..end)} whose agree set {@code refutes}. */
  void sampleViolations(Predicate<long[]> refutes, long[] records, int[] rows, int start, int end) {
    long[] agreeSet = new long[task.candidates().wordCount()];
    int violationCount = 0;
    for (int i = start + 1; i < end && violationCount < MAX_SAMPLED_WITNESS_COUNT; i++) {
      violationCount += reportIfRefuting(refutes, records, rows[i - 1], rows[i], agreeSet) ? 1 : 0;
    }
  }

  /** Writes the {@code agreeSet} of two records, and returns whether it {@code refutes}. */
  boolean reportIfRefuting(
      Predicate<long[]> refutes, long[] records, int first, int second, long[] agreeSet) {
    comparator.computeAgreeSet(records, first, second, comparator.getWordCount(), agreeSet);
    boolean refuted = refutes.test(agreeSet);
    if (refuted && (agreeSet.length > 1 || testedSets.add(agreeSet[0]))) {
      addWitness(agreeSet);
    }
    return refuted;
  }

  /** Reports a one-word {@code agreeSet} if it refutes any candidate, unless it was just tested. */
  void checkAgreeSet(long agreeSet) {
    if (testedSets.add(agreeSet)) {
      checkDescendants(root, new long[] {agreeSet});
    }
  }

  /**
   * Reports {@code agreeSet}, which contains the path of {@code node}, if it refutes a descendant.
   */
  void checkDescendants(CandidateTrie node, long[] agreeSet) {
    if (node.refutesDescendant(agreeSet, anomalyTable.weighPair(agreeSet))) {
      addWitness(agreeSet);
    }
  }

  void addWitness(long[] agreeSet) {
    if (witnesses.add(agreeSet) && witnessCount.incrementAndGet() >= task.witnessBudget()) {
      budgetSpent = true;
    }
  }

  /** Returns whether to stop. The caller then skips work, so its partition is not finished. */
  boolean abandonIfBudgetSpent(int partition) {
    if (budgetSpent || tasks.hasFailed()) {
      markUnfinished(partition);
      return true;
    }
    return false;
  }

  void markUnfinished(int partition) {
    finished[partition] = false;
  }

  private void addWorkspaces(int count) {
    for (int i = 0; i < count; i++) {
      startTask(new Workspace(this));
    }
  }

  private synchronized void queuePartitions(
      List<SplitNode> roots, long[][] partitions, int[] rowCounts) {
    for (int i = 0; i < partitions.length; i++) {
      long[] records = partitions[i];
      int rowCount = rowCounts[i];
      for (SplitNode node : rowCount > 1 ? roots : List.<SplitNode>of()) {
        queuedWork.addLast(
            new Work(i, workspace -> validatePartition(workspace, node, records, rowCount)));
      }
    }
  }

  private void validatePartition(
      Workspace workspace, SplitNode node, long[] records, int rowCount) {
    if (rowCount <= limits.getMaxChunkRowCount()) {
      node.validateChunk(
          workspace, records, Groups.createSingle(rowCount, comparator.getWordCount()));
    } else {
      new GroupSplitter(this, workspace.partition, records, rowCount)
          .validatePartition(workspace, node);
    }
  }

  private void startTask(Workspace workspace) {
    Work first = takeWork(workspace);
    if (first != null) {
      tasks.submit(() -> runTimeSlice(workspace, first));
    }
  }

  /** Runs queued work, and then continues as a new task, so that the pool can serve other jobs. */
  private void runTimeSlice(Workspace workspace, Work first) {
    long startNanos = System.nanoTime();
    for (Work work = first; work != null; work = takeWork(workspace)) {
      if (!abandonIfBudgetSpent(work.partition)) {
        workspace.startTask(work.partition);
        work.action.accept(workspace);
      }
      if (System.nanoTime() - startNanos > TIME_SLICE_NANOS) {
        startTask(workspace);
        return;
      }
    }
  }

  /** Returns the next work for {@code workspace}, or makes it idle. */
  private synchronized @Nullable Work takeWork(Workspace workspace) {
    if (queuedWork.isEmpty()) {
      idleWorkspaces.addFirst(workspace);
    }
    return queuedWork.pollFirst();
  }
}
