package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;

/** Checks that a definition still selects the files of a stored snapshot, with the same bytes. */
public final class SnapshotVerifier {
  private static final int MAX_CONCURRENT_READS_PER_WORKER = 4;

  private SnapshotVerifier() {}

  /**
   * Throws {@code CONFLICT} if a file was added, removed or changed. Reads every file, because a
   * rewrite can keep the size and the modification time.
   */
  public static void verifyFiles(
      Transport transport,
      List<String> workerIds,
      SnapshotDefinition definition,
      Snapshot snapshot) {
    Map<ShardLocation, String> checksums = new LinkedHashMap<>();
    Set<String> registeredIds = Set.copyOf(workerIds);
    for (Shard shard : snapshot.shards()) {
      shard.locations().forEach(location -> checksums.put(location, shard.checksum()));
      checkRegistered(snapshot, shard, registeredIds);
    }
    WorkerCalls calls = new WorkerCalls(transport, workerIds, definition);
    Map<String, List<String>> pathsByWorker =
        definition.shards().isEmpty()
            ? SnapshotFiles.groupPaths(SnapshotFiles.listWorkers(calls, definition), definition)
            : SnapshotFiles.checkManifest(calls, definition);
    Set<ShardLocation> missingLocations = new LinkedHashSet<>(checksums.keySet());
    pathsByWorker.forEach((workerId, paths) -> {
      for (String path : paths) {
        ShardLocation location = new ShardLocation(workerId, path);
        if (!missingLocations.remove(location)
            && definition.equalFiles() != SnapshotDefinition.EqualFiles.REPLICAS) {
          throw createConflict(snapshot, location, "was added");
        }
      }
    });
    Predicate<ShardLocation> isListed =
        location ->
            registeredIds.contains(location.workerId()) && calls.isLive(location.workerId());
    missingLocations.removeIf(isListed.negate());
    for (Shard shard : snapshot.shards()) {
      if (shard.locations().stream().noneMatch(isListed)) {
        calls.checkNoLoss();
      }
    }
    if (!missingLocations.isEmpty()) {
      throw createConflict(snapshot, missingLocations.iterator().next(), "was removed");
    }
    var _ =
        WorkerCalls.mapWorkerFiles(
            pathsByWorker,
            MAX_CONCURRENT_READS_PER_WORKER,
            (workerId, path) -> {
              ShardLocation location = new ShardLocation(workerId, path);
              String checksum = calls.call(workerId, new ComputeChecksum(path)).checksum();
              String stored = checksums.get(location);
              if (stored == null && !isReplica(snapshot, path, checksum)) {
                throw createConflict(snapshot, location, "was added");
              }
              // A shard's checksum may have a suffix that depends only on its path.
              if (stored != null && !stored.startsWith(checksum)) {
                throw createConflict(snapshot, location, "has changed");
              }
              return checksum;
            });
  }

  /** A restored state knows no worker until it has started. */
  private static void checkRegistered(Snapshot snapshot, Shard shard, Set<String> registeredIds) {
    List<String> holderIds = shard.locations().stream().map(ShardLocation::workerId).toList();
    if (!holderIds.isEmpty() && holderIds.stream().noneMatch(registeredIds::contains)) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Snapshot '%s' already exists, but no worker of its shard %s is registered; start %s. If it was retired, choose another name"
              .formatted(snapshot.name(), shard.id(), String.join(" or ", holderIds)));
    }
  }

  /** A snapshot lacks the copies of a worker that was down when it was created. */
  private static boolean isReplica(Snapshot snapshot, String path, String checksum) {
    Set<String> partitions = PartitionDirectories.parsePartition(path);
    return snapshot.shards().stream()
        .anyMatch(shard ->
            shard.checksum().startsWith(checksum)
                && PartitionDirectories.parsePartition(shard.locations().getFirst().path())
                    .equals(partitions));
  }

  private static KeymineException createConflict(
      Snapshot snapshot, ShardLocation location, String change) {
    return createConflict(snapshot, location.workerId() + ":" + location.path() + " " + change);
  }

  static KeymineException createConflict(Snapshot snapshot, String change) {
    return new KeymineException(
        ErrorCode.CONFLICT,
        "Snapshot '%s' already exists, but %s since it was created; run 'keymine snapshot delete %s' and create it again"
            .formatted(snapshot.name(), change, snapshot.name()));
  }
}
