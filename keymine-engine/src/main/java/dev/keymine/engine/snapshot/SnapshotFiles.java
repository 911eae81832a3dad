package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.ShardLocation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Determines the files of a snapshot. Results map each worker that has files to their paths. */
final class SnapshotFiles {
  private static final int MAX_LISTED_WORKER_COUNT = 5;

  private SnapshotFiles() {}

  static Map<String, List<String>> listPatterns(WorkerCalls calls, SnapshotDefinition definition) {
    List<String> workerIds = calls.workerIds();
    ListFiles request = new ListFiles(definition.patterns());
    List<ListFiles.Result> listings =
        WorkerCalls.mapWorkers(workerIds, workerId -> calls.call(workerId, request));
    Map<String, List<String>> pathsByWorker = new LinkedHashMap<>();
    List<String> unmatchedPatterns = new ArrayList<>(definition.patterns());
    List<String> emptyWorkerIds = new ArrayList<>();
    long fileCount = 0;
    for (int i = 0; i < workerIds.size(); i++) {
      ListFiles.Result listing = listings.get(i);
      unmatchedPatterns.retainAll(listing.unmatchedPatterns());
      fileCount += listing.paths().size();
      if (listing.paths().isEmpty()) {
        emptyWorkerIds.add(workerIds.get(i));
      } else {
        pathsByWorker.put(workerIds.get(i), listing.paths());
      }
    }
    if (!unmatchedPatterns.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "No data file matches " + String.join(", ", unmatchedPatterns));
    }
    if (!emptyWorkerIds.isEmpty() && definition.expectedShardCount() < 0) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "No data file matches %s on %d of %d workers (%s%s); check that their disks are mounted, or pass --expect-shards or --manifest"
              .formatted(
                  String.join(", ", definition.patterns()),
                  emptyWorkerIds.size(),
                  workerIds.size(),
                  String.join(
                      ", ", emptyWorkerIds.stream().limit(MAX_LISTED_WORKER_COUNT).toList()),
                  emptyWorkerIds.size() > MAX_LISTED_WORKER_COUNT ? ", ..." : ""));
    }
    checkFileCount(fileCount);
    // Merging replicas can only lower the count, so some mismatches are known before the scan.
    if (fileCount < definition.expectedShardCount()
        || definition.equalFiles() == SnapshotDefinition.EqualFiles.DISTINCT) {
      checkShardCount(definition, fileCount);
    }
    return pathsByWorker;
  }

  static Map<String, List<String>> checkManifest(WorkerCalls calls, SnapshotDefinition definition) {
    checkShardCount(definition, definition.shards().size());
    Set<String> workerIds = new HashSet<>(calls.workerIds());
    Map<String, List<String>> pathsByWorker = new LinkedHashMap<>();
    long fileCount = 0;
    for (SnapshotDefinition.ManifestShard shard : definition.shards()) {
      for (ShardLocation location : shard.locations()) {
        if (!workerIds.contains(location.workerId())) {
          throw new KeymineException(
              ErrorCode.INVALID_ARGUMENT,
              "Manifest shard '%s' is on worker '%s', which is not registered"
                  .formatted(shard.id(), location.workerId()));
        }
        pathsByWorker
            .computeIfAbsent(location.workerId(), _ -> new ArrayList<>())
            .add(location.path());
        checkFileCount(++fileCount);
      }
    }
    var _ =
        WorkerCalls.mapWorkers(
            pathsByWorker.keySet(),
            workerId ->
                calls.call(
                    workerId, new CheckFiles(Objects.requireNonNull(pathsByWorker.get(workerId)))));
    return pathsByWorker;
  }

  static void checkShardCount(SnapshotDefinition definition, long shardCount) {
    if (definition.expectedShardCount() >= 0 && shardCount != definition.expectedShardCount()) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "Found %d shards, but --expect-shards is %d"
              .formatted(shardCount, definition.expectedShardCount()));
    }
  }

  static void checkFileCount(long fileCount) {
    if (fileCount > SnapshotDefinition.MAX_FILE_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "The snapshot has more than the limit of "
              + SnapshotDefinition.MAX_FILE_COUNT
              + " files");
    }
  }
}
