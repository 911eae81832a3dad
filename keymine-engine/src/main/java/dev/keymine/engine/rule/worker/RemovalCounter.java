package dev.keymine.engine.rule.worker;

import dev.keymine.common.Compute;
import dev.keymine.common.Memory;
import dev.keymine.engine.rule.protocol.Candidate;
import dev.keymine.engine.rule.protocol.CountRemovals;
import dev.keymine.engine.runtime.MemoryAccount;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Executes {@link CountRemovals}. Its tasks share the counts, so that all drop a refuted item. */
final class RemovalCounter {
  /** The product of rows and candidates in one task, which bounds its duration. */
  private static final int TASK_ROW_VISIT_COUNT = 1 << 21;

  private static final int MIN_BLOCK_SIZE = 16;

  /** An LHS that ends in a sparse column counts as this fraction of a candidate. */
  private static final int SPARSE_COST_DIVISOR = 32;

  private final CountRemovals task;
  private final AtomicLongArray[] counts;

  /** A partition, and the minority records that its unfinished tasks share. */
  private final class SharedPartition {
    final PartitionCodes rows;
    final AtomicInteger unfinishedTaskCount;

    /** By table column. Tasks may repeat each other's work, and an element is safe to publish. */
    final @Nullable MinorityRecords[] minorityRecords =
        new MinorityRecords[task.dominantCodes().length];

    SharedPartition(PartitionCodes rows, int taskCount) {
      this.rows = rows;
      unfinishedTaskCount = new AtomicInteger(taskCount);
    }

    MinorityRecords getMinorityRecords(int column) {
      MinorityRecords records = minorityRecords[column];
      if (records == null) {
        records =
            MinorityRecords.readColumn(
                rows, column, task.dominantCodes()[column], task.nullsDistinct());
        minorityRecords[column] = records;
      }
      return records;
    }

    void finishTask() {
      if (unfinishedTaskCount.decrementAndGet() == 0) {
        Arrays.fill(minorityRecords, null);
      }
    }
  }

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
    int[] blockStarts = counter.listBlockStarts(blockSize);
    int blockCount = blockStarts.length - 1;
    List<SharedPartition> sharedPartitions =
        partitions.stream().map(rows -> counter.new SharedPartition(rows, blockCount)).toList();
    long columnCount = countColumns(task);
    compute.runAll(
        partitions.size() * blockCount,
        taskIndex -> {
          SharedPartition partition = sharedPartitions.get(taskIndex / blockCount);
          int block = taskIndex % blockCount;
          try (MemoryAccount account = new MemoryAccount(memory)) {
            account.reserve(
                partition.rows.getRecordCount()
                    * (CountRemovals.BYTES_PER_ROW + Integer.BYTES * columnCount));
            counter.countBlock(partition, blockStarts[block], blockStarts[block + 1]);
            partition.finishTask();
          }
        });
    long[][] totals = new long[candidateCount][];
    for (int i = 0; i < candidateCount; i++) {
      totals[i] = new long[counter.counts[i].length()];
      Arrays.setAll(totals[i], counter.counts[i]::get);
    }
    return totals;
  }

  private static int countColumns(CountRemovals task) {
    BitSet columns = new BitSet();
    for (Candidate candidate : task.candidates()) {
      for (int column : candidate.lhs()) {
        columns.set(column);
      }
      for (int column : candidate.rhs()) {
        if (column != Candidate.KEY) {
          columns.set(column);
        }
      }
    }
    return columns.cardinality();
  }

  /** Returns the index of each block's first candidate, followed by the number of candidates. */
  private int[] listBlockStarts(int blockSize) {
    IntStream.Builder starts = IntStream.builder();
    long remainingCost = 0;
    for (int index = 0; index < counts.length; index++) {
      if (remainingCost <= 0) {
        starts.add(index);
        remainingCost = (long) blockSize * SPARSE_COST_DIVISOR;
      }
      int[] lhs = task.candidates().get(index).lhs();
      remainingCost -=
          lhs.length > 0 && task.isSparse(lhs[lhs.length - 1]) ? 1 : SPARSE_COST_DIVISOR;
    }
    return starts.add(counts.length).build().toArray();
  }

  private void countBlock(SharedPartition partition, int start, int end) {
    LhsGrouper grouper = null;
    for (int index = start; index < end; index++) {
      if (!isOpen(index)) {
        continue;
      }
      if (grouper == null) {
        grouper = new LhsGrouper(task, partition.rows, partition::getMinorityRecords);
      }
      if (grouper.selectLhs(task.candidates().get(index).lhs())) {
        countCandidate(grouper, index);
      }
    }
  }

  private void countCandidate(LhsGrouper grouper, int index) {
    int[] rhs = task.candidates().get(index).rhs();
    for (int i = 0; i < rhs.length; i++) {
      long remaining = task.limits()[index][i] - counts[index].get(i);
      long count = remaining < 0 ? 0 : grouper.countRemovals(rhs[i], remaining);
      if (count > 0) {
        counts[index].addAndGet(i, count);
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
