package dev.keymine.engine.snapshot;

import dev.keymine.common.Futures;
import dev.keymine.engine.cluster.WorkerLoads;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.run.ShardAdoption;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.snapshot.ShardGrouping.ScannedFile;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Scans files that any of {@code workers} can read, with about equal bytes on each. A file that a
 * worker has encoded for an earlier snapshot stays there.
 */
record SharedScan(SharedWorkers workers, JobTag tag, TableSchema schema) {
  /** Returns a shard for each of {@code files}, located at the worker that has staged it. */
  List<Shard> scanFiles(List<ShardFile> files) {
    Map<Integer, ScannedFile> scans = new ConcurrentHashMap<>();
    WorkerLoads loads = new WorkerLoads();
    Map<Integer, String> holders =
        ShardAdoption.findHolders(workers.getTransport(), workers.listLiveIds(), schema, files);
    while (scans.size() < files.size()) {
      List<String> liveIds = workers.listLiveIds();
      holders.values().retainAll(Set.copyOf(liveIds));
      Map<Integer, Long> pendingSizes = new HashMap<>();
      Map<String, List<Integer>> indexesByWorker = new TreeMap<>();
      for (int i = 0; i < files.size(); i++) {
        long sizeBytes = files.get(i).countBytes(files.get(i).file().sizeBytes());
        String holderId = holders.get(i);
        if (scans.containsKey(i)) {
          continue;
        }
        if (holderId == null) {
          pendingSizes.put(i, sizeBytes);
        } else {
          loads.addShard(holderId, sizeBytes);
          indexesByWorker.computeIfAbsent(holderId, _ -> new ArrayList<>()).add(i);
        }
      }
      loads
          .assignShards(pendingSizes, liveIds)
          .forEach((workerId, indexes) ->
              indexesByWorker.computeIfAbsent(workerId, _ -> new ArrayList<>()).addAll(indexes));
      var _ =
          WorkerCalls.mapWorkers(
              indexesByWorker.keySet(),
              workerId ->
                  Futures.mapConcurrently(
                      Objects.requireNonNull(indexesByWorker.get(workerId)),
                      SnapshotBuilder.MAX_CONCURRENT_SCANS_PER_WORKER,
                      index -> {
                        ShardFile file = files.get(index);
                        ScanShard.Result scan =
                            workers.tryCall(workerId, new ScanShard(tag, file, schema));
                        if (scan != null) {
                          scans.put(
                              index,
                              new ScannedFile(new ShardLocation(workerId, file.getPath()), scan));
                        }
                        return index;
                      }));
    }
    List<ScannedFile> ordered = List.copyOf(new TreeMap<>(scans).values());
    CharacterSetAgreement.checkAgreement(ordered);
    List<Shard> shards = new ArrayList<>();
    for (ScannedFile scanned : ordered) {
      ShardFile file = files.get(shards.size());
      ScanShard.Result scan = scanned.scan();
      shards.add(
          new Shard(
              file.formatId(),
              List.of(scanned.location()),
              scan.sizeBytes(),
              scan.checksum(),
              scan.rowCount(),
              file));
    }
    return shards;
  }
}
