package dev.keymine.engine.rule.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Memory;
import dev.keymine.engine.rule.protocol.CountRemovals;
import dev.keymine.engine.runtime.MemoryAccount;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;

/** Executes {@link CountRemovals}. Its tasks share the counts, so that all drop a refuted item. */
final class RemovalCounter {
  /** The product of rows and candidates in one task, which bounds its duration. */
  private static final int TASK_ROW_VISIT_COUNT = 1 << 21;

  private static final int MIN_BLOCK_SIZE = 16;

  private final CountRemovals task;
  private final AtomicLongArray[] counts;

  private RemovalCounter(CountRemovals task) {
    this.task = task;
    counts = new AtomicLongArray[task.candidates().size()];
    Arrays.setAll(counts, i -> new AtomicLongArray(task.limits()[i].length));
  }

  /** Returns the counts by candidate and RHS. */
  static long[][] countRemovals(
      CountRemovals task, List<PartitionCodes> partitions, Compute compute, Memory memory) {
    RemovalCounter counter = new RemovalCounter(task);
    int candidateCount = task.candidates().size();
    int maxRowCount = partitions.stream().mapToInt(PartitionCodes::getRecordCount).max().orElse(0);
    int blockSize = Math.max(MIN_BLOCK_SIZE, TASK_ROW_VISIT_COUNT / (maxRowCount + 1));
    int blockCount = Math.ceilDiv(candidateCount, blockSize);
    long columnCount =
        task.candidates().stream()
            .flatMapToInt(candidate -> Arrays.stream(candidate.listColumns()))
            .distinct()
            .count();
    compute.runAll(
        partitions.size() * blockCount,
        taskIndex -> {
          PartitionCodes rows = partitions.get(taskIndex / blockCount);
          int start = taskIndex % blockCount * blockSize;
          try (MemoryAccount account = new MemoryAccount(memory)) {
            account.reserve(
                rows.getRecordCount()
                    * (CountRemovals.BYTES_PER_ROW + Integer.BYTES * columnCount));
            counter.countBlock(rows, start, Math.min(start + blockSize, candidateCount));
          }
        });
    long[][] totals = new long[candidateCount][];
    for (int i = 0; i < candidateCount; i++) {
      totals[i] = new long[counter.counts[i].length()];
      Arrays.setAll(totals[i], counter.counts[i]::get);
    }
    return totals;
  }

  private void countBlock(PartitionCodes rows, int start, int end) {
    RowPartition partition = null;
    // Element k has the groups of the first k columns of previousLhs.
    List<RowPartition.Groups> prefixes = new ArrayList<>();
    int[] previousLhs = {};
    for (int index = start; index < end; index++) {
      if (!isOpen(index)) {
        continue;
      }
      if (partition == null) {
        int[] weights = new int[rows.getRecordCount()];
        Arrays.fill(weights, 1);
        partition = new RowPartition(rows, weights, task.nullsDistinct());
        prefixes.add(partition.groupAll());
      }
      int[] lhs = task.candidates().get(index).lhs();
      int mismatch = Arrays.mismatch(previousLhs, lhs);
      for (int size = mismatch < 0 ? lhs.length : mismatch; size < lhs.length; size++) {
        prefixes.subList(size + 1, prefixes.size()).clear();
        // Nearly all values of the first column repeat in a reducer's partition.
        RowPartition.Groups groups =
            size == 0
                ? prefixes.getFirst()
                : partition.dropUniqueRecords(prefixes.get(size), lhs[size]);
        prefixes.add(partition.refineGroups(groups, lhs[size], false));
      }
      previousLhs = lhs;
      countCandidate(partition, prefixes.get(lhs.length), index);
    }
  }

  private void countCandidate(RowPartition partition, RowPartition.Groups groups, int index) {
    int[] rhs = task.candidates().get(index).rhs();
    for (int i = 0; i < rhs.length && groups.count() > 0; i++) {
      long remaining = task.limits()[index][i] - counts[index].get(i);
      if (remaining >= 0) {
        counts[index].addAndGet(i, partition.countRemovals(groups, rhs[i], remaining));
      }
    }
  }

  private boolean isOpen(int index) {
    for (int i = 0; i < counts[index].length(); i++) {
      if (counts[index].get(i) <= task.limits()[index][i]) {
        return true;
      }
    }
    return false;
  }
}
