package dev.keymine.engine.snapshot;

import dev.keymine.api.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.spi.ShardLocation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Determines the files of a snapshot. Results map each worker that has files to their paths. */
final class SnapshotFiles {

  private SnapshotFiles() {}

  /** Returns the listing of every worker, also of those without files. */
  static Map<String, ListFiles.Result> listWorkers(
      WorkerCalls calls, SnapshotDefinition definition) {
    ListFiles request = new ListFiles(definition.patterns());
    Iterator<ListFiles.Result> results =
        WorkerCalls.mapWorkers(calls.workerIds(), workerId -> calls.call(workerId, request))
            .iterator();
    Map<String, ListFiles.Result> listings = new LinkedHashMap<>();
    for (String workerId : calls.workerIds()) {
      listings.put(workerId, results.next());
    }
    return listings;
  }

  static Map<String, List<String>> groupPaths(Map<String, ListFiles.Result> listings) {
    Map<String, List<String>> pathsByWorker = new LinkedHashMap<>();
    listings.forEach((workerId, listing) -> {
      if (!listing.paths().isEmpty()) {
        pathsByWorker.put(workerId, listing.paths());
      }
    });
    return pathsByWorker;
  }

  /** With a {@code coverage}, also refuses files that may be only a part of the table. */
  static Map<String, List<String>> listPatterns(
      WorkerCalls calls, SnapshotDefinition definition, @Nullable TableCoverage coverage) {
    Map<String, ListFiles.Result> listings = listWorkers(calls, definition);
    List<String> unmatchedPatterns = new ArrayList<>(definition.patterns());
    long fileCount = 0;
    for (ListFiles.Result listing : listings.values()) {
      unmatchedPatterns.retainAll(listing.unmatchedPatterns());
      fileCount += listing.paths().size();
    }
    if (!unmatchedPatterns.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "No data file matches " + String.join(", ", unmatchedPatterns));
    }
    if (coverage != null) {
      coverage.checkListings(listings);
    }
    checkFileCount(fileCount);
    // Merging replicas can only lower the count, so some mismatches are known before the scan.
    if (fileCount < definition.expectedShardCount()
        || definition.equalFiles() == SnapshotDefinition.EqualFiles.DISTINCT) {
      checkShardCount(definition, fileCount);
    }
    return groupPaths(listings);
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
