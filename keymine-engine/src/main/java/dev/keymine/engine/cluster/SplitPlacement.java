package dev.keymine.engine.cluster;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.copy.SenderBalancer;
import dev.keymine.engine.encoding.copy.SenderSpeeds;
import dev.keymine.engine.encoding.copy.SplitInventory;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The worker that sends each row, and those that could. Senders are given {@linkplain SplitIds
 * split ids}: shard indexes, and segment ids once the rows of a lost or slow worker are sent from
 * copies. Thread-safe.
 */
public final class SplitPlacement {

  public final SenderSpeeds speeds = new SenderSpeeds();
  public final SegmentLayout layout;
  private final Snapshot snapshot;

  /** By segment position, so that every change leaves one sender for each row. */
  @GuardedBy("this")
  private String[] senderIds = {};

  /** Null unless the job uses copies. */
  @GuardedBy("this")
  private @Nullable SplitInventory inventory;

  /** The number of assignments, each of which follows a fault but the first. */
  @GuardedBy("this")
  private long version;

  /** By split id, the workers that send splits from memory, in place of {@link #senderIds}. */
  @GuardedBy("this")
  private final Map<Integer, String> gathererIds = new HashMap<>();

  private volatile Map<String, int[]> splitIdsByWorker = Map.of();
  private volatile boolean gathered;

  public SplitPlacement(Snapshot snapshot) {
    this.snapshot = snapshot;
    layout = new SegmentLayout(snapshot.shards());
  }

  /** Returns each sender's split ids, in the order of their rows. They may change between calls. */
  public Map<String, int[]> getSplitsByWorker() {
    return splitIdsByWorker;
  }

  public long countRows(int[] splitIds) {
    long rowCount = 0;
    for (int splitId : splitIds) {
      rowCount += layout.countRows(splitId);
    }
    return rowCount;
  }

  /** Returns the rows of the sender that has the most. */
  public long getMaxRowCount() {
    long maxRowCount = 0;
    for (int[] splitIds : splitIdsByWorker.values()) {
      maxRowCount = Math.max(maxRowCount, countRows(splitIds));
    }
    return maxRowCount;
  }

  /** Makes {@code workerIds.get(i)} the sender of shard {@code i}, and returns the new version. */
  public synchronized long assignShards(List<String> workerIds) {
    inventory = null;
    gathererIds.clear();
    senderIds = new String[layout.getSegmentCount()];
    for (int shardIndex = 0; shardIndex < layout.getShardCount(); shardIndex++) {
      setSender(shardIndex, workerIds.get(shardIndex));
    }
    publishSenders();
    return ++version;
  }

  /**
   * Chooses the senders from {@code splits}, which cover all shards, and returns the new version.
   */
  public synchronized long assignSplits(SplitInventory splits) {
    gathererIds.clear();
    balanceSenders(splits);
    return ++version;
  }

  /**
   * As {@link #assignSplits}, unless a fault after {@code basisVersion} may have outdated {@code
   * splits}.
   */
  public synchronized void rebalanceSenders(long basisVersion, SplitInventory splits) {
    if (basisVersion == version && splits.coversAllShards()) {
      gathererIds.values().retainAll(splits.getStayingIds());
      balanceSenders(splits);
    }
  }

  /** Returns the split ids that each sender would have without {@link #assignGatherers}. */
  public synchronized Map<String, int[]> getStoredSplits() {
    return groupSplits(senderIds, Map.of());
  }

  /** Makes workers that have gathered some splits, by id, their senders until the next fault. */
  public synchronized void assignGatherers(Map<Integer, String> gathererBySplit) {
    gathererIds.clear();
    gathererIds.putAll(gathererBySplit);
    publishSenders();
  }

  /** Returns whether the senders were chosen for the size of the table. */
  public boolean isGathered() {
    return gathered;
  }

  /** Applies a result of {@link #findReplicas}. */
  public synchronized void moveSplits(Map<String, int[]> movedIdsByWorker) {
    for (Map.Entry<String, int[]> moved : movedIdsByWorker.entrySet()) {
      for (int splitId : moved.getValue()) {
        setSender(splitId, moved.getKey());
        gathererIds.remove(splitId);
        gathererIds.remove(SplitIds.getShardIndex(splitId));
      }
    }
    publishSenders();
  }

  /**
   * Divides the rows of {@code splitIds} among reachable holders other than {@code workerId}, or
   * throws {@code SHARD_UNAVAILABLE}.
   */
  public synchronized Map<String, int[]> findReplicas(
      String workerId, int[] splitIds, List<String> reachableIds) {
    @Nullable String[] replicaIds = new String[layout.getSegmentCount()];
    Map<String, Integer> segmentCounts = new HashMap<>();
    for (int splitId : splitIds) {
      Shard shard = snapshot.shards().get(SplitIds.getShardIndex(splitId));
      for (int position : layout.listPositions(splitId)) {
        // Whole shards stay together. Copied segments are spread.
        boolean spreadsSegments = inventory != null;
        Optional<String> replicaId =
            listHolderIds(shard, position).stream()
                .filter(id -> !id.equals(workerId) && reachableIds.contains(id))
                .min(
                    Comparator.comparingInt(
                        id -> spreadsSegments ? segmentCounts.getOrDefault(id, 0) : 0));
        if (replicaId.isEmpty()) {
          throw new KeymineException(
              ErrorCode.SHARD_UNAVAILABLE, "Shard " + shard.id() + " has no reachable replica");
        }
        replicaIds[position] = replicaId.get();
        segmentCounts.merge(replicaId.get(), 1, Integer::sum);
      }
    }
    return groupSplits(replicaIds, Map.of());
  }

  /** Returns whether {@code workerId} has rows that none of {@code stayingIds} is known to have. */
  public synchronized boolean dependsOnWorker(String workerId, Set<String> stayingIds) {
    for (int shardIndex = 0; shardIndex < layout.getShardCount(); shardIndex++) {
      for (int position : layout.listPositions(shardIndex)) {
        Collection<String> holderIds = listHolderIds(snapshot.shards().get(shardIndex), position);
        if (holderIds.contains(workerId) && holderIds.stream().noneMatch(stayingIds::contains)) {
          return true;
        }
      }
    }
    return false;
  }

  @GuardedBy("this")
  private Collection<String> listHolderIds(Shard shard, int position) {
    return inventory == null
        ? shard.locations().stream().map(ShardLocation::workerId).toList()
        : inventory.getHolderIds(position);
  }

  @GuardedBy("this")
  private void balanceSenders(SplitInventory splits) {
    inventory = splits;
    senderIds = new SenderBalancer(splits, speeds::getSpeed).assignSegments();
    publishSenders();
  }

  @GuardedBy("this")
  private void publishSenders() {
    splitIdsByWorker = groupSplits(senderIds, gathererIds);
    gathered = !gathererIds.isEmpty();
  }

  @GuardedBy("this")
  private void setSender(int splitId, String workerId) {
    for (int position : layout.listPositions(splitId)) {
      senderIds[position] = workerId;
    }
  }

  /**
   * Groups the positions that have a worker, as whole shards where a worker has and sends them.
   * {@code overrides} has other workers for some of the resulting split ids.
   */
  @GuardedBy("this")
  private Map<String, int[]> groupSplits(
      @Nullable String[] workerIds, Map<Integer, String> overrides) {
    Map<String, IntStream.Builder> builders = new TreeMap<>();
    for (int shardIndex = 0; shardIndex < layout.getShardCount(); shardIndex++) {
      int[] positions = layout.listPositions(shardIndex);
      String firstId = workerIds[positions[0]];
      boolean isWhole =
          firstId != null && (inventory == null || inventory.hasWholeShard(firstId, shardIndex));
      for (int position : positions) {
        isWhole &= Objects.equals(workerIds[position], firstId);
      }
      for (int i = 0; i < (isWhole ? 1 : positions.length); i++) {
        String workerId = workerIds[positions[i]];
        if (workerId != null) {
          int splitId = isWhole ? shardIndex : layout.getSegmentId(positions[i]);
          builders
              .computeIfAbsent(overrides.getOrDefault(splitId, workerId), _ -> IntStream.builder())
              .add(splitId);
        }
      }
    }
    Map<String, int[]> groups = new TreeMap<>();
    builders.forEach((workerId, builder) -> groups.put(workerId, builder.build().toArray()));
    return groups;
  }
}
