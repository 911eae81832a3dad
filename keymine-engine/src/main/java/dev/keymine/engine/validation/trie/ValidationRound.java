package dev.keymine.engine.validation.trie;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.engine.validation.group.Groups;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.lattice.AgreeSetCollector;
import dev.keymine.lattice.AnomalyTable;
import dev.keymine.lattice.CandidateTrie;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** One reducer's validation of one batch of candidates: the state that its tasks share. */
public final class ValidationRound {
  /** A task hands over what it has left once it has run for this long. */
  static final long TIME_SLICE_NANOS = 4_000_000;

  /** How many witnesses a group that is too large for all its pairs gives. */
  private static final int MAX_SAMPLED_WITNESS_COUNT = 64;

  public final ValidateRows.Task task;
  final ValidationLimits limits;
  public final RowComparator comparator;
  final int routeSize;
  final AnomalyTable anomalyTable;
  private volatile @Nullable CandidateTrie root;
  private final AgreeSetCache testedSets;

  private final Compute.TaskGroup tasks;
  private final AgreeSetCollector witnesses;
  private final Witnesses.Builder witnessRows;
  private final AtomicInteger witnessCount = new AtomicInteger();
  private final AtomicLong freeForkBytes;

  // Work runs only in a workspace, which bounds the number of threads.
  @GuardedBy("this")
  private final Deque<Work> queuedWork = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<Workspace> idleWorkspaces = new ArrayDeque<>();

  /** By partition. Tasks only ever clear it, and it is read after all have ended. */
  private final boolean[] finished;

  private volatile boolean budgetSpent;

  private record Work(int partition, Consumer<Workspace> action) {}

  public ValidationRound(
      ValidateRows.Task task,
      ValidationLimits limits,
      int cacheBits,
      long forkBytes,
      RowComparator comparator,
      int partitionCount,
      Compute.TaskGroup tasks) {
    this.task = task;
    this.limits = limits;

    testedSets = new AgreeSetCache(task, cacheBits);
    this.comparator = comparator;
    routeSize = task.route().size();
    anomalyTable = new AnomalyTable(task.anomalies(), task.candidates().wordCount());
    this.tasks = tasks;
    witnesses = new AgreeSetCollector(task.candidates().wordCount());
    witnessRows = new Witnesses.Builder(task.candidates().wordCount());
    freeForkBytes = new AtomicLong(forkBytes);
    finished = new boolean[partitionCount];
    Arrays.fill(finished, true);
  }

  /** Returns the trie of all candidates, which is built on first use. A race only repeats work. */
  public CandidateTrie getRoot() {
    CandidateTrie trie = root;
    if (trie == null) {
      trie = CandidateTrie.create(task.candidates(), task.weights(), task.anomalies());
      root = trie;
    }
    return trie;
  }

  /** Returns the refuting agree sets. All tasks must have ended. */
  public long[][] getWitnesses() {
    return witnesses.toArrays();
  }

  public Witnesses getWitnessRows() {
    return witnessRows.build();
  }

  /**
   * Records the two records behind {@code agreeSet}, which has just been reported for the first
   * time.
   */
  public void recordWitnessRows(long[] agreeSet, long[] records, int first, int second) {
    int[] columnIndexes = task.digestColumnIndexes();
    if (columnIndexes != null) {
      RecordLayout layout = task.input().layout();
      long firstDigest = 0;
      long secondDigest = 0;
      for (int columnIndex : columnIndexes) {
        int field = layout.findField(columnIndex);
        firstDigest = Witnesses.extendDigest(firstDigest, layout.readField(records, first, field));
        secondDigest =
            Witnesses.extendDigest(secondDigest, layout.readField(records, second, field));
      }
      witnessRows.addWitness(agreeSet, firstDigest, secondDigest);
    }
  }

  /** Returns, by partition, whether all of its pairs were examined. All tasks must have ended. */
  public boolean[] getFinishedPartitions() {
    return finished;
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
    if (refuted && (agreeSet.length > 1 || testedSets.add(agreeSet[0])) && addWitness(agreeSet)) {
      recordWitnessRows(agreeSet, records, first, second);
    }
    return refuted;
  }

  /** Reports a one-word {@code agreeSet} if it refutes any candidate, unless it was just tested. */
  void checkAgreeSet(long agreeSet, long[] records, int first, int second) {
    if (testedSets.add(agreeSet) && checkDescendants(getRoot(), new long[] {agreeSet})) {
      recordWitnessRows(new long[] {agreeSet}, records, first, second);
    }
  }

  /**
   * Reports {@code agreeSet}, which contains the path of {@code node}, if it refutes a descendant.
   * Returns whether it is a new witness.
   */
  public boolean checkDescendants(CandidateTrie node, long[] agreeSet) {
    return node.refutesDescendant(agreeSet, anomalyTable.weighPair(agreeSet))
        && addWitness(agreeSet);
  }

  /** Reports {@code agreeSet}, which refutes a candidate, and returns whether it is new. */
  public boolean addWitness(long[] agreeSet) {
    boolean added = witnesses.add(agreeSet);
    if (added && witnessCount.incrementAndGet() >= task.witnessBudget()) {
      budgetSpent = true;
    }
    return added;
  }

  /** Returns whether to stop. The caller then skips work, so its partition is not finished. */
  public boolean abandonIfBudgetSpent(int partition) {
    if (budgetSpent || tasks.hasFailed()) {
      markUnfinished(partition);
      return true;
    }
    return false;
  }

  void markUnfinished(int partition) {
    finished[partition] = false;
  }

  /** Starts the queued work on {@code count} threads. */
  public void addWorkspaces(int count) {
    for (int i = 0; i < count; i++) {
      startTask(new Workspace(this));
    }
  }

  public synchronized void queuePartitions(SplitNode node, long[][] partitions, int[] rowCounts) {
    for (int i = 0; i < partitions.length; i++) {
      long[] records = partitions[i];
      int rowCount = rowCounts[i];
      if (rowCount > 1) {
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
