package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.CachedEncoding;
import dev.keymine.engine.encoding.EncodingProtocol.CachedEncodings;
import dev.keymine.engine.encoding.EncodingProtocol.CopyShard;
import dev.keymine.engine.encoding.EncodingProtocol.ListEncodings;
import dev.keymine.engine.job.ShardsUnreachableException;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.transport.Transport;
import dev.keymine.storage.Shard;
import dev.keymine.storage.ShardLocation;
import dev.keymine.storage.Snapshot;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Which holders of a snapshot's shards are reachable, and which encoded shards they have. */
final class EncodingInventory {
  /** The number of workers that one process calls at a time. */
  static final int CALL_CONCURRENCY = 256;

  private final Snapshot snapshot;

  // Written under this lock while the replies arrive, and read afterwards.
  private final Map<String, WorkerCapacity> liveWorkers = new TreeMap<>();
  private final Map<String, Holdings> holdingsByEncodingId = new TreeMap<>();

  private record Holdings(
      List<Encoding.Column> columns, Map<String, Set<Integer>> shardIndexesByWorker) {
    boolean contains(String workerId, int shardIndex) {
      return shardIndexesByWorker.getOrDefault(workerId, Set.of()).contains(shardIndex);
    }
  }

  private EncodingInventory(Snapshot snapshot, List<WorkerCapacity> workers) {
    this.snapshot = snapshot;
    workers.forEach(worker -> liveWorkers.put(worker.workerId(), worker));
  }

  /** Asks every live holder, and throws {@link ShardsUnreachableException} if a shard has none. */
  static EncodingInventory collectInventory(
      Transport transport, Snapshot snapshot, List<WorkerCapacity> workers) {
    EncodingInventory inventory = new EncodingInventory(snapshot, workers);
    Futures.mapConcurrently(
        inventory.listHolders(),
        CALL_CONCURRENCY,
        workerId -> inventory.queryWorker(transport, workerId));
    List<String> unreachableIds = new ArrayList<>();
    for (Shard shard : snapshot.shards()) {
      if (inventory.listLiveLocations(shard).isEmpty()) {
        unreachableIds.add(shard.id());
      }
    }
    if (!unreachableIds.isEmpty()) {
      throw new ShardsUnreachableException(unreachableIds);
    }
    return inventory;
  }

  /** Records what a worker has, and returns whether it answered. */
  private boolean queryWorker(Transport transport, String workerId) {
    CachedEncodings reply;
    try {
      reply = transport.call(workerId, new ListEncodings(snapshot.id()));
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      synchronized (this) {
        liveWorkers.remove(workerId);
      }
      return false;
    }
    synchronized (this) {
      for (CachedEncoding encoding : reply.encodings()) {
        holdingsByEncodingId
            .computeIfAbsent(encoding.id(), _ -> new Holdings(encoding.columns(), new HashMap<>()))
            .shardIndexesByWorker()
            .put(workerId, Set.copyOf(encoding.shardIndexes()));
      }
    }
    return true;
  }

  List<WorkerCapacity> listLiveWorkers() {
    return List.copyOf(liveWorkers.values());
  }

  /** Returns the live workers that have a shard file, sorted by id. */
  List<String> listHolders() {
    Set<String> holderIds = new TreeSet<>();
    for (Shard shard : snapshot.shards()) {
      listLiveLocations(shard).forEach(location -> holderIds.add(location.workerId()));
    }
    return List.copyOf(holderIds);
  }

  List<ShardLocation> listLiveLocations(Shard shard) {
    List<ShardLocation> locations = new ArrayList<>(shard.locations());
    locations.removeIf(location -> !liveWorkers.containsKey(location.workerId()));
    return locations;
  }

  /** Returns the oldest encoding that has every shard on a live worker. */
  @Nullable Encoding findCompleteEncoding() {
    for (Map.Entry<String, Holdings> entry : holdingsByEncodingId.entrySet()) {
      List<List<ShardLocation>> candidates = new ArrayList<>();
      for (Shard shard : snapshot.shards()) {
        int shardIndex = candidates.size();
        List<ShardLocation> locations = listLiveLocations(shard);
        locations.removeIf(location -> !entry.getValue().contains(location.workerId(), shardIndex));
        candidates.add(locations);
      }
      if (!candidates.contains(List.<ShardLocation>of())) {
        List<String> workerIds =
            ShardAssignment.orderByLoad(snapshot, candidates).stream()
                .map(locations -> locations.getFirst().workerId())
                .toList();
        return new Encoding(entry.getKey(), entry.getValue().columns(), workerIds, Map.of());
      }
    }
    return null;
  }

  /** Asks the live holders that lack an encoded shard to copy it, without waiting for them. */
  void startReplication(Transport transport, Encoding encoding) {
    Holdings holdings = holdingsByEncodingId.get(encoding.id());
    for (int shardIndex = 0; shardIndex < snapshot.shards().size(); shardIndex++) {
      Shard shard = snapshot.shards().get(shardIndex);
      String sourceId = encoding.shardWorkerIds().get(shardIndex);
      for (ShardLocation location : listLiveLocations(shard)) {
        String workerId = location.workerId();
        if (!workerId.equals(sourceId)
            && (holdings == null || !holdings.contains(workerId, shardIndex))) {
          var _ =
              transport.send(
                  workerId, new CopyShard(encoding.id(), shardIndex, shard.checksum(), sourceId));
        }
      }
    }
  }
}
