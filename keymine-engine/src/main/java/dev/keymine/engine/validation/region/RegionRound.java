package dev.keymine.engine.validation.region;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.CallerFirstCompute;
import dev.keymine.common.Compute;
import dev.keymine.engine.runtime.Memory;
import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.shuffle.protocol.Witnesses;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.lattice.MaximalSetFilter;
import dev.keymine.lattice.PackedSets;
import dev.keymine.lattice.SetList;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import org.jspecify.annotations.Nullable;

/** One reducer's search of one region: the witnesses and the work that its threads share. */
public final class RegionRound {
  /** A search continues as a new task after this long, so that the pool can serve other jobs. */
  private static final long TIME_SLICE_NANOS = 4_000_000;

  private static final int STEPS_PER_CLOCK_READ = 8;

  /** A search of fewer chunks of rows ends before the vector kernels would be compiled. */
  private static final int MIN_VECTOR_CHUNK_COUNT = 6;

  /** A round with at most this many rows starts on the calling thread. */
  private static final int MAX_SMALL_ROW_COUNT = 256;

  final ValidateRows.Task task;
  final long[][] partitions;
  final RoundBudget budget;
  final RowComparator comparator;
  private final Compute.TaskGroup tasks;
  private final Witnesses.Builder witnessRows;
  private final int @Nullable [] digestFields;

  @GuardedBy("witnesses")
  private final SetList witnesses;

  private volatile int witnessCount;

  @GuardedBy("this")
  private final Deque<Work> queuedWork = new ArrayDeque<>();

  @GuardedBy("this")
  private final Deque<NodeSearch> idleSearches = new ArrayDeque<>();

  /** By partition, its work that is queued or running. */
  @GuardedBy("this")
  private final int[] openWorkCounts;

  @GuardedBy("this")
  private int runningCount;

  private volatile boolean idleThread;

  /** A node of a partition, or the whole partition. */
  private record Work(int partition, @Nullable Node node) {}

  private RegionRound(
      ValidateRows.Task task, long[][] partitions, RoundBudget budget, Compute compute) {
    this.task = task;
    this.partitions = partitions;
    this.budget = budget;
    comparator = new RowComparator(task);
    tasks = compute.createGroup();
    witnesses = new SetList(task.agreeSets().length);
    witnessRows = new Witnesses.Builder(task.agreeSets().length);
    int[] columnIndexes = task.digestColumnIndexes();
    digestFields =
        columnIndexes == null
            ? null
            : Arrays.stream(columnIndexes).map(task.input().layout()::findField).toArray();
    openWorkCounts = new int[partitions.length];
  }

  /**
   * Searches the partitions that are not {@code skipped}, within a reservation in {@code memory}.
   * Each partition ends in one word of padding.
   */
  public static ValidateRows.Reply searchPartitions(
      ValidateRows.Task task,
      long[][] partitions,
      boolean[] skipped,
      Memory memory,
      Compute pooled) {
    int recordWordCount = task.input().layout().getWordCount();
    long rowCount = 0;
    int maxRowCount = 0;
    for (int i = 0; i < partitions.length; i++) {
      int count = skipped[i] ? 0 : (partitions[i].length - 1) / recordWordCount;
      rowCount += count;
      maxRowCount = Math.max(maxRowCount, count);
    }
    Compute compute = rowCount <= MAX_SMALL_ROW_COUNT ? new CallerFirstCompute(pooled) : pooled;
    RoundBudget budget =
        RoundBudget.create(
            task, rowCount, maxRowCount, memory.getCapacityBytes(), compute.getThreadCount());
    if (rowCount >= (long) MIN_VECTOR_CHUNK_COUNT * task.limits().chunkRowCount()
        && !task.region().allowed().isEmpty()) {
      KernelLoader.startLoading();
    }
    memory.reserve(budget.totalBytes());
    try {
      RegionRound round = new RegionRound(task, partitions, budget, compute);
      round.queuePartitions(skipped);
      round.tasks.await();
      return round.createReply(compute);
    } finally {
      memory.release(budget.totalBytes());
    }
  }

  int getWitnessCount() {
    return witnessCount;
  }

  /** Returns the agree sets that have been reported so far. */
  SetBuffer viewWitnesses() {
    synchronized (witnesses) {
      return new SetBuffer(witnesses.getWords(), witnesses.size());
    }
  }

  /** Reports the agree set of a pair of {@code rows} that refutes something new. */
  void reportWitness(long[] agreeSet, long[] records, long rows) {
    synchronized (witnesses) {
      witnesses.add(agreeSet);
      witnessCount = witnesses.size();
    }
    if (digestFields != null) {
      witnessRows.addWitness(
          agreeSet,
          computeDigest(records, (int) (rows >>> 32), digestFields),
          computeDigest(records, (int) rows, digestFields));
    }
  }

  boolean hasIdleThread() {
    return idleThread;
  }

  synchronized void queueNode(int partition, Node node) {
    openWorkCounts[partition]++;
    queuedWork.addFirst(new Work(partition, node));
    startSearches();
  }

  private synchronized void queuePartitions(boolean[] skipped) {
    for (int i = 0; i < partitions.length; i++) {
      if (!skipped[i] && partitions[i].length > 2 * comparator.recordWordCount) {
        openWorkCounts[i]++;
        queuedWork.addLast(new Work(i, null));
      }
    }
    startSearches();
  }

  @GuardedBy("this")
  private void startSearches() {
    for (; runningCount < budget.threadCount() && !queuedWork.isEmpty(); runningCount++) {
      Work work = queuedWork.removeFirst();
      NodeSearch idle = idleSearches.pollFirst();
      tasks.submit(() -> {
        NodeSearch search = idle == null ? new NodeSearch(this) : idle;
        if (work.node == null) {
          search.startPartition(work.partition);
        } else {
          search.startNode(work.partition, work.node);
        }
        runTimeSlice(search);
      });
    }
    idleThread = runningCount < budget.threadCount();
  }

  /** Once the witness budget is spent, the search is dropped, and its partition stays open. */
  private void runTimeSlice(NodeSearch search) {
    long startNanos = System.nanoTime();
    for (int stepCount = 1; !search.isFinished(); stepCount++) {
      if (witnessCount >= task.witnessBudget()) {
        return;
      }
      if (stepCount % STEPS_PER_CLOCK_READ == 0
          && System.nanoTime() - startNanos > TIME_SLICE_NANOS) {
        tasks.submit(() -> runTimeSlice(search));
        return;
      }
      search.advanceSearch();
    }
    finishSearch(search);
  }

  private synchronized void finishSearch(NodeSearch search) {
    openWorkCounts[search.getPartition()]--;
    runningCount--;
    idleSearches.addFirst(search);
    if (witnessCount < task.witnessBudget()) {
      startSearches();
    }
  }

  private long computeDigest(long[] records, int row, int[] fields) {
    RecordLayout layout = task.input().layout();
    long digest = 0;
    for (int field : fields) {
      digest = Witnesses.extendDigest(digest, layout.readField(records, row, field));
    }
    return digest;
  }

  private synchronized ValidateRows.Reply createReply(Compute compute) {
    boolean[] finished = new boolean[partitions.length];
    for (int i = 0; i < finished.length; i++) {
      finished[i] = openWorkCounts[i] == 0;
    }
    long workCount = 0;
    for (NodeSearch search : idleSearches) {
      workCount += search.getWorkCount();
    }

    synchronized (witnesses) {
      return new ValidateRows.Reply(
          PackedSets.packSets(
              MaximalSetFilter.retainMaximal(witnesses.toArrays(), task.coverRhs(), compute),
              compute),
          finished,
          witnessRows.build(),
          workCount);
    }
  }
}
