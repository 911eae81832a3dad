package dev.keymine.engine.validation;

import dev.keymine.common.CallerFirstCompute;
import dev.keymine.common.Compute;
import dev.keymine.engine.runtime.Memory;
import dev.keymine.engine.validation.group.RowComparator;
import dev.keymine.engine.validation.join.JoinPlan;
import dev.keymine.engine.validation.protocol.ValidateRows;
import dev.keymine.engine.validation.trie.SplitNode;
import dev.keymine.engine.validation.trie.TrieSplitNode;
import dev.keymine.engine.validation.trie.ValidationRound;
import dev.keymine.lattice.MaximalSetFilter;
import java.util.Arrays;

/**
 * Runs one validation round on a reducer: reserves its memory, and chooses between the trie and the
 * joins.
 */
final class RoundRunner {
  /** A round with at most this many rows and candidates starts on the calling thread. */
  private static final int MAX_SMALL_ROUND_SIZE = 256;

  private RoundRunner() {}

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
      ValidationRound round =
          new ValidationRound(
              task,
              budget.limits(),
              budget.cacheBits(),
              budget.forkBytes(),
              new RowComparator(task),
              partitions.length,
              tasks);
      tasks.submit(() -> {
        SplitNode joinRoot =
            budget.joins() == null
                ? null
                : JoinPlan.createRoot(task, budget.joins(), partitions, rowCounts);
        round.queuePartitions(
            joinRoot != null ? joinRoot : new TrieSplitNode(round.getRoot(), 0),
            partitions,
            rowCounts);
        round.addWorkspaces(budget.threadCount());
      });
      tasks.await();

      long[][] agreeSets =
          MaximalSetFilter.retainMaximal(round.getWitnesses(), task.coverRhs(), compute);
      return new ValidateRows.Reply(
          agreeSets, round.getFinishedPartitions(), round.getWitnessRows());
    } finally {
      memory.release(budget.totalBytes());
    }
  }
}
