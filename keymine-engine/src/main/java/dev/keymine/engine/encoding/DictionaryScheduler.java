package dev.keymine.engine.encoding;

import dev.keymine.common.Futures;
import dev.keymine.engine.encoding.ColumnPlan.WavePlan;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Groups the dictionaries of a run into rounds, and runs as many at a time as fit the owners'
 * memory. A round ends with a barrier, and is the work that a fault can lose.
 */
final class DictionaryScheduler {
  /** The slowest worker has the second round to work on while the first reaches its barrier. */
  private static final int MAX_CONCURRENT_ROUND_COUNT = 2;

  /** Columns share a round while a shard has at most this many bytes of values in them. */
  private static final long MAX_ROUND_SHARD_BYTES = 32 << 20;

  private static final int PERMIT_COUNT = 1024;

  private final int ownerCount;
  private final long budgetBytes;
  private final Semaphore memoryPermits = new Semaphore(PERMIT_COUNT, true);
  private final Semaphore roundPermits = new Semaphore(MAX_CONCURRENT_ROUND_COUNT, true);

  /**
   * The waves of one column.
   *
   * @param shardBytes the most bytes that one shard looks up
   */
  record Column(List<WavePlan> waves, long shardBytes) {}

  /** Columns of one wave each, or one column whose waves run in order. */
  private static final class Group {
    final List<WavePlan> plans = new ArrayList<>();
    final long[] bytesByOwner;
    final CompletableFuture<Void> started = new CompletableFuture<>();
    long shardBytes;

    Group(int ownerCount) {
      bytesByOwner = new long[ownerCount];
    }

    List<List<WavePlan>> listRounds() {
      return isSequential() ? plans.stream().map(List::of).toList() : List.of(plans);
    }

    boolean isSequential() {
      return plans.getFirst().wave().waveCount() > 1;
    }
  }

  DictionaryScheduler(int ownerCount, long workerMemoryBytes) {
    this.ownerCount = ownerCount;
    budgetBytes = DictionaryPlanner.getBudgetBytes(workerMemoryBytes);
  }

  /**
   * Passes each round to {@code encodeRound} and then to {@code closeRound}, during which the next
   * round already runs. Concurrent calls share the memory budget.
   */
  void runRounds(
      List<Column> columns,
      Consumer<List<WavePlan>> encodeRound,
      Consumer<List<WavePlan>> closeRound) {
    List<Group> groups = groupColumns(columns);
    Futures.runForEach(
        IntStream.range(0, groups.size()).boxed().toList(),
        // With no network to overlap, large columns run one after another and reuse their memory.
        ownerCount == 1 ? 1 : 2 * MAX_CONCURRENT_ROUND_COUNT,
        index -> {
          if (index > 0) {
            Futures.await(groups.get(index - 1).started);
          }
          Group group = groups.get(index);
          Futures.runWithPermits(
              memoryPermits, countPermits(group), () -> runGroup(group, encodeRound, closeRound));
        });
  }

  private void runGroup(
      Group group, Consumer<List<WavePlan>> encodeRound, Consumer<List<WavePlan>> closeRound) {
    for (List<WavePlan> round : group.listRounds()) {
      Futures.runWithPermits(
          roundPermits,
          1,
          () -> {
            group.started.complete(null);
            encodeRound.accept(round);
          });
      closeRound.accept(round);
    }
  }

  private int countPermits(Group group) {
    double share = (double) Arrays.stream(group.bytesByOwner).max().orElseThrow() / budgetBytes;
    return (int) Math.ceil(Math.min(share, 1) * PERMIT_COUNT);
  }

  /** Returns the groups, with the smallest columns first. */
  private List<Group> groupColumns(List<Column> columns) {
    List<Column> sorted = new ArrayList<>(columns);
    sorted.sort((a, b) -> Long.compare(a.shardBytes(), b.shardBytes()));
    List<Group> groups = new ArrayList<>();
    for (Column column : sorted) {
      long[] bytesByOwner = DictionaryPlanner.countOwnerBytes(column.waves(), ownerCount);
      int index = 0;
      while (index < groups.size() && !hasRoom(groups.get(index), column, bytesByOwner)) {
        index++;
      }
      if (index == groups.size()) {
        groups.add(new Group(ownerCount));
      }
      Group group = groups.get(index);
      group.plans.addAll(column.waves());
      group.shardBytes += column.shardBytes();
      Arrays.setAll(group.bytesByOwner, i -> group.bytesByOwner[i] + bytesByOwner[i]);
    }
    return groups;
  }

  private boolean hasRoom(Group group, Column column, long[] bytesByOwner) {
    boolean fits =
        column.waves().size() == 1
            && !group.isSequential()
            && group.shardBytes + column.shardBytes() <= MAX_ROUND_SHARD_BYTES;
    for (int i = 0; fits && i < ownerCount; i++) {
      fits = group.bytesByOwner[i] + bytesByOwner[i] <= budgetBytes;
    }
    return fits;
  }
}
