package dev.keymine.engine.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.PartIds;
import dev.keymine.engine.encoding.SegmentLayout;
import dev.keymine.engine.encoding.copy.PartInventory;
import dev.keymine.engine.encoding.copy.SenderBalancer;
import dev.keymine.engine.encoding.copy.SenderSpeeds;
import dev.keymine.engine.shuffle.protocol.RetainRows;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The worker that sends each row. Senders are given {@linkplain PartIds part ids}: shard indexes,
 * and segment ids once the rows of a lost or slow worker are sent from copies. Thread-safe.
 */
public final class ShardHolders {
  /** The encoding that the workers have confirmed last, and the number of that confirmation. */
  record Confirmation(long sequence, Encoding encoding) {}

  public final SenderSpeeds speeds = new SenderSpeeds();
  final SegmentLayout layout;
  private final Snapshot snapshot;

  /**
   * By segment position, so that every change leaves one sender for each row. Empty for retained
   * rows.
   */
  @GuardedBy("this")
  private String[] senderIds = {};

  /** Null unless the job uses copies. */
  @GuardedBy("this")
  private @Nullable PartInventory inventory;

  @GuardedBy("this")
  private @Nullable Confirmation confirmation;

  private volatile Map<String, int[]> partIdsByWorker = Map.of();

  ShardHolders(Snapshot snapshot) {
    this.snapshot = snapshot;
    layout = new SegmentLayout(snapshot.shards());
  }

  /** Returns each sender's part ids, in the order of their rows. They may change between calls. */
  public Map<String, int[]> getShardIndexesByWorker() {
    return partIdsByWorker;
  }

  public long countRows(int[] partIds) {
    long rowCount = 0;
    for (int partId : partIds) {
      rowCount +=
          partId == RetainRows.SHARD_INDEX ? snapshot.countRows() : layout.countRows(partId);
    }
    return rowCount;
  }

  /** Returns the rows of the sender that has the most. */
  public long getMaxRowCount() {
    long maxRowCount = 0;
    for (int[] partIds : partIdsByWorker.values()) {
      maxRowCount = Math.max(maxRowCount, countRows(partIds));
    }
    return maxRowCount;
  }

  synchronized void assignShards(Encoding encoding) {
    confirmEncoding(encoding, null);
    senderIds = new String[layout.getSegmentCount()];
    for (int shardIndex = 0; shardIndex < layout.getShardCount(); shardIndex++) {
      setSender(shardIndex, encoding.shardWorkerIds().get(shardIndex));
    }
    partIdsByWorker = groupParts(senderIds);
  }

  /** Chooses the senders from {@code parts}, which cover all shards. */
  synchronized void assignParts(Encoding encoding, PartInventory parts) {
    confirmEncoding(encoding, parts);
    balanceSenders(parts);
  }

  /**
   * As {@link #assignParts}, unless a fault after {@code basis} may have outdated {@code parts}.
   */
  synchronized void rebalanceSenders(Confirmation basis, PartInventory parts) {
    if (basis.sequence == getConfirmation().sequence
        && !usesRetainedRows()
        && parts.coversAllShards()) {
      inventory = parts;
      balanceSenders(parts);
    }
  }

  synchronized Confirmation getConfirmation() {
    return Objects.requireNonNull(confirmation);
  }

  /**
   * Makes {@code workerId}, which has retained all rows, the only sender until the next assignment.
   */
  public synchronized void assignRetainedRows(String workerId) {
    senderIds = new String[0];
    partIdsByWorker = Map.of(workerId, new int[] {RetainRows.SHARD_INDEX});
  }

  synchronized boolean usesRetainedRows() {
    return senderIds.length == 0;
  }

  /** Applies a result of {@link #findReplicas}. */
  public synchronized void moveShards(Map<String, int[]> movedIdsByWorker) {
    if (usesRetainedRows()) {
      return;
    }
    for (Map.Entry<String, int[]> moved : movedIdsByWorker.entrySet()) {
      for (int partId : moved.getValue()) {
        setSender(partId, moved.getKey());
      }
    }
    partIdsByWorker = groupParts(senderIds);
  }

  /**
   * Divides the rows of {@code partIds} among reachable holders other than {@code workerId}, or
   * throws {@code SHARD_UNAVAILABLE}.
   */
  public synchronized Map<String, int[]> findReplicas(
      String workerId, int[] partIds, List<String> reachableIds) {
    @Nullable String[] replicaIds = new String[layout.getSegmentCount()];
    Map<String, Integer> segmentCounts = new HashMap<>();
    for (int partId : partIds) {
      Shard shard = snapshot.shards().get(PartIds.getShardIndex(partId));
      for (int position : layout.listPositions(partId)) {
        Predicate<String> isUsable = id -> !id.equals(workerId) && reachableIds.contains(id);
        Optional<String> replicaId =
            inventory == null
                ? shard.locations().stream()
                    .map(ShardLocation::workerId)
                    .filter(isUsable)
                    .findFirst()
                : inventory.getHolderIds(position).stream()
                    .filter(isUsable)
                    .min(Comparator.comparingInt(id -> segmentCounts.getOrDefault(id, 0)));
        if (replicaId.isEmpty()) {
          throw new KeymineException(
              ErrorCode.SHARD_UNAVAILABLE, "Shard " + shard.id() + " has no reachable replica");
        }
        replicaIds[position] = replicaId.get();
        segmentCounts.merge(replicaId.get(), 1, Integer::sum);
      }
    }
    return groupParts(replicaIds);
  }

  @GuardedBy("this")
  private void confirmEncoding(Encoding encoding, @Nullable PartInventory parts) {
    confirmation = new Confirmation(confirmation == null ? 0 : confirmation.sequence + 1, encoding);
    inventory = parts;
  }

  @GuardedBy("this")
  private void balanceSenders(PartInventory parts) {
    senderIds = new SenderBalancer(parts, speeds::getSpeed).assignSegments();
    partIdsByWorker = groupParts(senderIds);
  }

  @GuardedBy("this")
  private void setSender(int partId, String workerId) {
    for (int position : layout.listPositions(partId)) {
      senderIds[position] = workerId;
    }
  }

  /** Groups the positions that have a worker, as whole shards where a worker has and sends them. */
  @GuardedBy("this")
  private Map<String, int[]> groupParts(@Nullable String[] workerIds) {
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
          builders
              .computeIfAbsent(workerId, _ -> IntStream.builder())
              .add(isWhole ? shardIndex : layout.getSegmentId(positions[i]));
        }
      }
    }
    Map<String, int[]> groups = new TreeMap<>();
    builders.forEach((workerId, builder) -> groups.put(workerId, builder.build().toArray()));
    return groups;
  }
}
