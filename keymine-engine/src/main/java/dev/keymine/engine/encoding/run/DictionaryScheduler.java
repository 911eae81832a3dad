package dev.keymine.engine.encoding.run;

import dev.keymine.common.Futures;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.encoding.dictionary.DictionaryTable;
import dev.keymine.engine.encoding.protocol.ColumnPlan.PassPlan;
import dev.keymine.engine.encoding.protocol.DictionaryPass;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Groups the dictionaries of a run into batches, and runs as many at a time as fit the owners'
 * memory. A batch ends with a barrier, and is the work that a fault can lose.
 */
public final class DictionaryScheduler {
  /**
   * The most batches that run at once. A worker needs two to keep its link busy, while a third
   * waits at its barrier for a slow worker.
   */
  private static final int MAX_CONCURRENT_BATCH_COUNT = 3;

  /** Columns share a batch while a shard has at most this many bytes of values in them. */
  private static final long MAX_BATCH_SHARD_BYTES = 32 << 20;

  /** The least part of a partition's bound that is charged, in case its estimate is too low. */
  private static final double MIN_LIKELY_SHARE = 0.4;

  private static final int PERMIT_COUNT = 1024;

  private final int ownerCount;
  private final long budgetBytes;
  private final Semaphore memoryPermits = new Semaphore(PERMIT_COUNT, true);
  private final Semaphore batchPermits = new Semaphore(MAX_CONCURRENT_BATCH_COUNT, true);

  /**
   * The passes of one column.
   *
   * @param shardBytes the most bytes that one shard looks up
   */
  public record Column(List<PassPlan> passes, long shardBytes) {}

  /** Columns of one pass each, or one column whose passes run in order. */
  private static final class Group {
    final List<PassPlan> plans = new ArrayList<>();
    final long[] bytesByOwner;
    final long[] likelyBytesByOwner;
    final CompletableFuture<Void> started = new CompletableFuture<>();
    long shardBytes;

    Group(int ownerCount) {
      bytesByOwner = new long[ownerCount];
      likelyBytesByOwner = new long[ownerCount];
    }

    List<List<PassPlan>> listBatches() {
      return isSequential() ? plans.stream().map(List::of).toList() : List.of(plans);
    }

    boolean isSequential() {
      return plans.getFirst().pass().passCount() > 1;
    }
  }

  public DictionaryScheduler(int ownerCount, MemoryBudget budget) {
    this.ownerCount = ownerCount;
    budgetBytes = DictionaryPlanner.getBudgetBytes(budget);
  }

  /**
   * Passes each batch to {@code encodeBatch} and then to {@code closeBatch}, during which the next
   * batch already runs. Concurrent calls share the memory budget.
   */
  public void runBatches(
      List<Column> columns,
      Consumer<List<PassPlan>> encodeBatch,
      Consumer<List<PassPlan>> closeBatch) {
    List<Group> groups = groupColumns(columns);
    Futures.runForEach(
        IntStream.range(0, groups.size()).boxed().toList(),
        // With no network to overlap, large columns run one after another and reuse their memory.
        ownerCount == 1 ? 1 : 2 * MAX_CONCURRENT_BATCH_COUNT,
        index -> {
          if (index > 0) {
            Futures.await(groups.get(index - 1).started);
          }
          Group group = groups.get(index);
          Futures.runWithPermits(
              memoryPermits, countPermits(group), () -> runGroup(group, encodeBatch, closeBatch));
        });
  }

  private void runGroup(
      Group group, Consumer<List<PassPlan>> encodeBatch, Consumer<List<PassPlan>> closeBatch) {
    for (List<PassPlan> batch : group.listBatches()) {
      Futures.runWithPermits(
          batchPermits,
          1,
          () -> {
            group.started.complete(null);
            encodeBatch.accept(batch);
          });
      closeBatch.accept(batch);
    }
  }

  private int countPermits(Group group) {
    double share =
        (double) Arrays.stream(group.likelyBytesByOwner).max().orElseThrow() / budgetBytes;
    return (int) Math.ceil(Math.min(share, 1) * PERMIT_COUNT);
  }

  /** The planned bound is about twice what a partition usually needs. */
  private long estimateLikelyBytes(DictionaryPass pass) {
    long allocatedBytes =
        DictionaryTable.countAllocatedBytes(pass.expectedEntryCount(), pass.expectedValueBytes());
    return pass.expectedEntryCount() == 0
            || budgetBytes < DictionaryPlanner.MIN_ESTIMATED_BUDGET_BYTES
        ? pass.partitionBytes()
        : Math.clamp(
            allocatedBytes,
            (long) (MIN_LIKELY_SHARE * pass.partitionBytes()),
            pass.partitionBytes());
  }

  /**
   * Returns the groups from the largest to the smallest, but that one first: it mostly waits for
   * its few owners, and would otherwise run alone at the end.
   */
  private List<Group> groupColumns(List<Column> columns) {
    List<Column> sorted = new ArrayList<>(columns);
    sorted.sort((a, b) -> Long.compare(b.shardBytes(), a.shardBytes()));
    List<Group> groups = new ArrayList<>();
    for (Column column : sorted) {
      long[] bytesByOwner =
          DictionaryPlanner.countOwnerBytes(
              column.passes(), ownerCount, DictionaryPass::partitionBytes);
      int index = 0;
      while (index < groups.size() && !hasRoom(groups.get(index), column, bytesByOwner)) {
        index++;
      }
      if (index == groups.size()) {
        groups.add(new Group(ownerCount));
      }
      Group group = groups.get(index);
      group.plans.addAll(column.passes());
      group.shardBytes += column.shardBytes();
      Arrays.setAll(group.bytesByOwner, i -> group.bytesByOwner[i] + bytesByOwner[i]);
      long[] likelyBytes =
          DictionaryPlanner.countOwnerBytes(column.passes(), ownerCount, this::estimateLikelyBytes);
      Arrays.setAll(group.likelyBytesByOwner, i -> group.likelyBytesByOwner[i] + likelyBytes[i]);
    }
    Collections.rotate(groups, 1);
    return groups;
  }

  private boolean hasRoom(Group group, Column column, long[] bytesByOwner) {
    boolean fits =
        column.passes().size() == 1
            && !group.isSequential()
            && group.shardBytes + column.shardBytes() <= MAX_BATCH_SHARD_BYTES;
    for (int i = 0; fits && i < ownerCount; i++) {
      fits = group.bytesByOwner[i] + bytesByOwner[i] <= budgetBytes;
    }
    return fits;
  }
}
