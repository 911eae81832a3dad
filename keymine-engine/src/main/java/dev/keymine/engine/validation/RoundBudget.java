package dev.keymine.engine.validation;

import dev.keymine.engine.shuffle.protocol.RecordLayout;
import dev.keymine.engine.validation.join.JoinPlan;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.protocol.ValidationLimits;
import dev.keymine.engine.validation.trie.GroupSplitter;
import dev.keymine.engine.validation.trie.PairScanner;
import dev.keymine.engine.validation.trie.Workspace;
import dev.keymine.lattice.Item;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The resources of one round of validation. A small memory pool gets smaller chunks, and then fewer
 * threads.
 *
 * @param joins null for no joins
 * @param cacheBits the index size of the {@code AgreeSetCache}
 * @param forkBytes the most bytes that forked tasks hold together
 * @param totalBytes what the round must reserve, beyond the reservation of its exchange
 */
record RoundBudget(
    ValidationLimits limits,
    int threadCount,
    JoinPlan.@Nullable Budget joins,
    int cacheBits,
    long forkBytes,
    long totalBytes) {
  // The fractions of the memory pool for all threads, for the joins' plans, and for each table.
  private static final int THREAD_POOL_DIVISOR = 8;
  private static final int JOIN_POOL_DIVISOR = 16;
  private static final int TABLE_POOL_DIVISOR = 64;

  /** Several single checks of one job run at once. */
  private static final int SINGLE_CHECK_POOL_DIVISOR = 64;

  private static final int MIN_CHUNK_ROW_COUNT = 128;
  private static final int MIN_PARALLEL_CHUNK_ROW_COUNT = 1024;
  private static final int FORKED_CHUNKS_PER_THREAD = 2;
  private static final int MIN_FORK_BYTES_PER_THREAD = 16 << 10;

  /** The trie's cache takes 2 MiB at most. A larger one misses the second-level cache. */
  private static final int MAX_TRIE_CACHE_BITS = 18;

  /**
   * A miss of the joins' caches costs as much as 50 pairs, so they may exceed the processor's
   * caches.
   */
  private static final int MAX_JOIN_CACHE_BITS = 19;

  // What the joins' plans may retain, if the pool allows.
  private static final long MIN_PLAN_BYTES = 32 << 20;
  private static final long PLAN_BYTES_PER_CANDIDATE = 1024;

  /** Plans a round on partitions of {@code rowCounts} rows. */
  static RoundBudget create(
      ValidateRows.Task task,
      int[] rowCounts,
      long totalRowCount,
      long poolBytes,
      int availableThreadCount) {
    int[] sortedCounts = rowCounts.clone();
    Arrays.sort(sortedCounts);
    int largestCount = Math.max(1, sortedCounts[sortedCounts.length - 1]);
    long allThreadBytes =
        poolBytes / (isSingleCheck(task) ? SINGLE_CHECK_POOL_DIVISOR : THREAD_POOL_DIVISOR);
    ValidationLimits limits = task.limits();
    while (limits.chunkRowCount() > MIN_CHUNK_ROW_COUNT
        && computeThreadBytes(task, limits, largestCount)
                * (limits.chunkRowCount() > MIN_PARALLEL_CHUNK_ROW_COUNT ? availableThreadCount : 1)
            > allThreadBytes) {
      limits = limits.halveChunks();
    }
    long threadBytes = computeThreadBytes(task, limits, largestCount);
    int threadCount = Math.clamp(allThreadBytes / threadBytes, 1, availableThreadCount);
    int tableWordBits =
        chooseTableWordBits(
            isSingleCheck(task) ? Math.min(totalRowCount, MIN_CHUNK_ROW_COUNT) : totalRowCount,
            poolBytes);
    int cacheBits = Math.min(tableWordBits, MAX_TRIE_CACHE_BITS);
    long candidateBytes =
        (long) task.candidates().wordCount() * ValidateRows.BYTES_PER_CANDIDATE_WORD;
    JoinPlan.Budget joins = null;
    long joinBytes = 0;
    if (!isSingleCheck(task) && JoinPlan.supportsTask(task)) {
      long planBytes =
          Math.min(
              poolBytes / JOIN_POOL_DIVISOR,
              MIN_PLAN_BYTES + PLAN_BYTES_PER_CANDIDATE * task.candidates().size());
      joins = new JoinPlan.Budget(tableWordBits, planBytes, limits.chunkRowCount());
      joinBytes = planBytes + ((2L * Long.BYTES) << tableWordBits);
    }
    return new RoundBudget(
        limits,
        threadCount,
        joins,
        cacheBits,
        threadCount * computeForkBytes(task, limits),
        task.candidates().size() * candidateBytes
            + ((long) Long.BYTES << cacheBits)
            + joinBytes
            + threadCount * threadBytes
            + computeSplitterBytes(task.input().layout(), limits, sortedCounts, threadCount));
  }

  /** Returns whether the route is the only LHS, so that refinement alone decides the round. */
  private static boolean isSingleCheck(ValidateRows.Task task) {
    return task.candidates().size() == 1
        && Item.read(task.candidates(), 0).lhs().equals(task.route());
  }

  /** Gives a table at most 16 words for each row, because it must be initialized. */
  private static int chooseTableWordBits(long rowCount, long poolBytes) {
    long wordCount = Math.min(16 * rowCount, poolBytes / TABLE_POOL_DIVISOR / Long.BYTES);
    return Math.clamp(
        Long.SIZE - 1L - Long.numberOfLeadingZeros(wordCount), 1, MAX_JOIN_CACHE_BITS);
  }

  private static long computeThreadBytes(
      ValidateRows.Task task, ValidationLimits limits, int largestRowCount) {
    int rowCount = Math.min(limits.getMaxChunkRowCount(), largestRowCount);
    long pairBytes =
        JoinPlan.estimateThreadBytes(task.input().layout(), rowCount)
            + PairScanner.estimateBytes(task.sentColumns().size(), rowCount)
            + computeForkBytes(task, limits);
    return Workspace.estimateBytes(task, rowCount) + (isSingleCheck(task) ? 0 : pairBytes);
  }

  private static long computeForkBytes(ValidateRows.Task task, ValidationLimits limits) {
    long recordBytes = (long) task.input().layout().getWordCount() * Long.BYTES;
    return Math.max(
        MIN_FORK_BYTES_PER_THREAD,
        FORKED_CHUNKS_PER_THREAD * recordBytes * limits.getMaxChunkRowCount());
  }

  /**
   * Each thread splits at most one partition at a time, in memory that the received blocks freed.
   */
  private static long computeSplitterBytes(
      RecordLayout layout, ValidationLimits limits, int[] sortedCounts, int threadCount) {
    long rowCount = 0;
    for (int i = Math.max(0, sortedCounts.length - threadCount); i < sortedCounts.length; i++) {
      rowCount += sortedCounts[i] > limits.getMaxChunkRowCount() ? sortedCounts[i] : 0;
    }
    double freedBytes =
        Math.max(
            0,
            RecordLayout.MEMORY_FACTOR * layout.getByteCount()
                - layout.getWordCount() * Long.BYTES);
    return (long) (rowCount * Math.max(0, GroupSplitter.BYTES_PER_ROW - freedBytes));
  }
}
