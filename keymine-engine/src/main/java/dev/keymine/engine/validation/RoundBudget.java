package dev.keymine.engine.validation;

import dev.keymine.engine.shuffle.Exchange;
import dev.keymine.engine.shuffle.RecordLayout;
import java.util.Arrays;

/**
 * The resources of one round of validation. A small memory pool gets smaller chunks, and then fewer
 * threads.
 *
 * @param forkBytes the most bytes that forked tasks hold together
 * @param totalBytes what the round must reserve, beyond the reservation of its exchange
 */
record RoundBudget(ValidationLimits limits, int threadCount, long forkBytes, long totalBytes) {
  /** Workspaces and forked tasks together get at most this fraction of the memory pool. */
  private static final int POOL_DIVISOR = 8;

  private static final int MIN_CHUNK_ROW_COUNT = 1024;
  private static final int FORKED_CHUNKS_PER_THREAD = 2;

  /** Plans a round on partitions of {@code rowCounts} rows. */
  static RoundBudget create(
      ValidateRows.Task task, int[] rowCounts, long poolBytes, int availableThreadCount) {
    int[] sortedCounts = rowCounts.clone();
    Arrays.sort(sortedCounts);
    RecordLayout layout = task.input().layout();
    long recordBytes = (long) layout.getWordCount() * Long.BYTES;
    for (ValidationLimits limits = task.limits(); ; limits = limits.halveChunks()) {
      int rowCount = Math.min(limits.getMaxChunkRowCount(), sortedCounts[sortedCounts.length - 1]);
      long forkBytes = FORKED_CHUNKS_PER_THREAD * recordBytes * limits.getMaxChunkRowCount();
      long threadBytes = Workspace.estimateBytes(task, rowCount) + forkBytes;
      int threadCount = Math.clamp(poolBytes / POOL_DIVISOR / threadBytes, 1, availableThreadCount);
      if (threadCount == availableThreadCount || limits.chunkRowCount() <= MIN_CHUNK_ROW_COUNT) {
        long trieBytes =
            (long) task.candidates().size()
                * task.candidates().wordCount()
                * ValidateRows.BYTES_PER_CANDIDATE_WORD;
        return new RoundBudget(
            limits,
            threadCount,
            threadCount * forkBytes,
            trieBytes
                + threadCount * threadBytes
                + computeSplitterBytes(layout, limits, sortedCounts, threadCount));
      }
    }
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
            0, Exchange.MEMORY_FACTOR * layout.getByteCount() - layout.getWordCount() * Long.BYTES);
    return (long) (rowCount * Math.max(0, GroupSplitter.BYTES_PER_ROW - freedBytes));
  }
}
