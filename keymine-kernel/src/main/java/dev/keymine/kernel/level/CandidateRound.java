package dev.keymine.kernel.level;

import dev.keymine.common.Compute;
import dev.keymine.common.Memory;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.lattice.ItemBlock;
import java.util.Arrays;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** One execution of a {@link CandidateTask}: what its compute tasks share. */
public final class CandidateRound {
  /** The buffers of a round get this fraction of the memory pool, and so do its row lists. */
  private static final int POOL_DIVISOR = 20;

  private static final int CHUNKS_PER_SPLIT = 8;
  private static final int MIN_SPLIT_CAPACITY = 256;

  /** A large group is listed a few times for each column of a path. */
  private static final int BYTES_PER_GROUP_ROW = 16;

  /** A candidate's share of the tree, for each word of a set. */
  private static final int BYTES_PER_CANDIDATE_WORD = 128;

  final RecordFields fields;
  final CandidateTree tree;
  final ViolationCollector violations;

  /** The most rows that are split with one hash table. */
  final int splitCapacity;

  private final Compute.TaskGroup tasks;
  private final Queue<TreeSearch> idleSearches = new ConcurrentLinkedQueue<>();
  private final LongAdder workCount = new LongAdder();

  private CandidateRound(
      CandidateTask task, RecordLayout layout, int splitCapacity, Compute compute) {
    this.splitCapacity = splitCapacity;
    fields = new RecordFields(layout, task);
    tree = new CandidateTree(task);

    violations =
        switch (task.report()) {
          case CandidateTask.AgreeSets report ->
              new ViolationCollector.AgreeSets(layout, task, report.digestColumnIndexes());
          case CandidateTask.RowKeys report ->
              new ViolationCollector.RowKeys(layout, task, report.keys());
          case CandidateTask.Differences report ->
              new ViolationCollector.Differences(layout, task, report);
        };
    tasks = compute.createGroup();
  }

  /** Checks up to {@code rowLimit} rows of each partition, which ends in one word of padding. */
  public static CandidateResult checkPartitions(
      CandidateTask task,
      RecordLayout layout,
      long[][] partitions,
      int rowLimit,
      Memory memory,
      Compute compute) {
    int wordCount = layout.getWordCount();
    int[] rowCounts = new int[partitions.length];
    Arrays.setAll(rowCounts, i -> Math.min(rowLimit, (partitions[i].length - 1) / wordCount));
    long maxRowCount = Arrays.stream(rowCounts).max().orElseThrow();
    long threadBytes = memory.getCapacityBytes() / POOL_DIVISOR / compute.getThreadCount();
    int splitCapacity =
        Math.clamp(
            Math.min(
                Math.min(maxRowCount, (long) CHUNKS_PER_SPLIT * task.chunkRowCount()),
                Math.max(MIN_SPLIT_CAPACITY, threadBytes / KeyGrouper.BYTES_PER_ROW)),
            2,
            KeyGrouper.MAX_CAPACITY);
    ItemBlock candidates = task.candidates();
    long reservedBytes =
        (long) BYTES_PER_CANDIDATE_WORD * candidates.size() * candidates.wordCount()
            + compute.getThreadCount()
                * ((long) KeyGrouper.BYTES_PER_ROW * splitCapacity
                    + Math.min(threadBytes, BYTES_PER_GROUP_ROW * maxRowCount));
    memory.reserve(reservedBytes);
    try {
      CandidateRound round = new CandidateRound(task, layout, splitCapacity, compute);
      for (int i = 0; i < partitions.length; i++) {
        long[] records = partitions[i];
        int rowCount = rowCounts[i];
        if (rowCount > 1) {
          round.forkSearch(records, search -> search.searchPartition(rowCount, wordCount));
        }
      }
      round.tasks.await();
      return round.violations.createResult(round.tree, round.workCount.sum());
    } finally {
      memory.release(reservedBytes);
    }
  }

  /** Runs {@code step} on the partition {@code records} as a compute task. */
  void forkSearch(long[] records, Consumer<TreeSearch> step) {
    tasks.fork(() -> {
      TreeSearch search =
          Objects.requireNonNullElseGet(idleSearches.poll(), () -> new TreeSearch(this));
      workCount.add(search.runStep(records, step));
      idleSearches.add(search);
    });
  }
}
