package dev.keymine.engine.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.shuffle.protocol.RetainRows;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The worker that sends each shard's rows. Thread-safe. */
public final class ShardHolders {
  private final Snapshot snapshot;

  @GuardedBy("this")
  private List<String> workerIdByShard = List.of();

  private volatile Map<String, int[]> shardIndexesByWorker = Map.of();

  ShardHolders(Snapshot snapshot) {
    this.snapshot = snapshot;
  }

  public Map<String, int[]> getShardIndexesByWorker() {
    return shardIndexesByWorker;
  }

  /** Returns the rows of the sender that has the most. */
  public long getMaxRowCount() {
    long maxRowCount = 0;
    for (int[] shardIndexes : shardIndexesByWorker.values()) {
      long rowCount = 0;
      for (int shardIndex : shardIndexes) {
        rowCount +=
            shardIndex == RetainRows.SHARD_INDEX
                ? snapshot.countRows()
                : snapshot.shards().get(shardIndex).rowCount();
      }
      maxRowCount = Math.max(maxRowCount, rowCount);
    }
    return maxRowCount;
  }

  synchronized void assignShards(List<String> workerIds) {
    workerIdByShard = workerIds;
    shardIndexesByWorker =
        groupShards(IntStream.range(0, workerIds.size()).toArray(), workerIds::get);
  }

  /**
   * Makes {@code workerId}, which has retained all rows, the only sender until the next assignment.
   */
  public synchronized void assignRetainedRows(String workerId) {
    workerIdByShard = List.of();
    shardIndexesByWorker = Map.of(workerId, new int[] {RetainRows.SHARD_INDEX});
  }

  synchronized boolean usesRetainedRows() {
    return workerIdByShard.isEmpty();
  }

  public synchronized void moveShards(Map<String, int[]> movedIndexesByWorker) {
    List<String> workerIds = new ArrayList<>(workerIdByShard);
    movedIndexesByWorker.forEach((workerId, shardIndexes) -> {
      for (int shardIndex : shardIndexes) {
        workerIds.set(shardIndex, workerId);
      }
    });
    assignShards(workerIds);
  }

  /**
   * Groups shards by a reachable holder other than {@code workerId}, or throws {@code
   * SHARD_UNAVAILABLE}.
   */
  public Map<String, int[]> findReplicas(
      String workerId, int[] shardIndexes, List<String> reachableIds) {
    return groupShards(
        shardIndexes,
        shardIndex -> {
          Shard shard = snapshot.shards().get(shardIndex);
          return shard.locations().stream()
              .map(ShardLocation::workerId)
              .filter(id -> !id.equals(workerId) && reachableIds.contains(id))
              .findFirst()
              .orElseThrow(() ->
                  new KeymineException(
                      ErrorCode.SHARD_UNAVAILABLE,
                      "Shard " + shard.id() + " has no reachable replica"));
        });
  }

  private static Map<String, int[]> groupShards(
      int[] shardIndexes, IntFunction<String> getWorkerId) {
    Map<String, IntStream.Builder> builders = new TreeMap<>();
    for (int shardIndex : shardIndexes) {
      builders
          .computeIfAbsent(getWorkerId.apply(shardIndex), _ -> IntStream.builder())
          .add(shardIndex);
    }
    Map<String, int[]> groups = new TreeMap<>();
    builders.forEach((workerId, builder) -> groups.put(workerId, builder.build().toArray()));
    return groups;
  }
}
