package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.storage.FileSetRules;
import dev.keymine.storage.spi.FileListing;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.ShardLocation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Determines the files of a snapshot. Results map each worker that has files to their paths. */
final class SnapshotFiles {

  private SnapshotFiles() {}

  /** Returns the listing of every worker that answers, also of those without files. */
  static Map<String, ListFiles.Result> listWorkers(
      WorkerCalls calls, SnapshotDefinition definition) {
    ListFiles request =
        new ListFiles(definition.patterns(), definition.inputOptions().table(), null);
    return calls.callWorkers(calls.listLiveIds(), request);
  }

  /** Returns the listed files that the definition's filter on partitions selects. */
  static Map<String, List<String>> groupPaths(
      Map<String, ListFiles.Result> listings, SnapshotDefinition definition) {
    Map<String, FileListing> files = new LinkedHashMap<>();
    listings.forEach((workerId, listing) -> files.put(workerId, listing.files()));
    return FileSetRules.selectPaths(files, definition.inputOptions().table());
  }

  /** With a {@code coverage}, also requires a listing from each worker of the cluster. */
  static Map<String, List<String>> listPatterns(
      WorkerCalls calls, SnapshotDefinition definition, @Nullable TableCoverage coverage) {
    Map<String, ListFiles.Result> listings = listWorkers(calls, definition);
    List<String> unmatchedPatterns = new ArrayList<>(definition.patterns());
    for (ListFiles.Result listing : listings.values()) {
      unmatchedPatterns.retainAll(listing.unmatchedPatterns());
    }
    if (!unmatchedPatterns.isEmpty()) {
      calls.checkNoLoss();
    }
    checkAllMatched(unmatchedPatterns);
    Map<String, List<String>> pathsByWorker = groupPaths(listings, definition);
    if (pathsByWorker.isEmpty()) {
      calls.checkNoLoss();
      throw createEmptyError(definition);
    }
    long fileCount = pathsByWorker.values().stream().mapToLong(List::size).sum();
    InputErrors.checkFileCount(fileCount);
    FileSetRules.checkFiles(
        definition.toFileSelection(),
        listings.values().stream().map(ListFiles.Result::files).toList());
    if (coverage != null) {
      TableCoverage.checkClusterSize(coverage.declaredWorkerCount(), listings.size());
    }
    // Merging replicas can only lower the count, so some mismatches are known before the scan.
    if (fileCount < definition.expectedShardCount()
        || definition.equalFiles() == SnapshotDefinition.EqualFiles.DISTINCT) {
      checkShardCount(calls, definition, fileCount);
    }
    return pathsByWorker;
  }

  static Map<String, List<String>> checkManifest(WorkerCalls calls, SnapshotDefinition definition) {
    if (definition.equalFiles() != SnapshotDefinition.EqualFiles.REPLICAS) {
      checkShardCount(definition, definition.shards().size());
    }
    Set<String> workerIds = new HashSet<>(calls.listLiveIds());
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
        InputErrors.checkFileCount(++fileCount);
      }
    }
    var _ =
        WorkerCalls.mapWorkers(
            pathsByWorker.keySet(),
            workerId ->
                calls.call(
                    workerId,
                    new VerifyFiles(Objects.requireNonNull(pathsByWorker.get(workerId)), null)));
    return pathsByWorker;
  }

  static void checkShardCount(WorkerCalls calls, SnapshotDefinition definition, long shardCount) {
    if (shardCount < definition.expectedShardCount()) {
      calls.checkNoLoss();
    }
    checkShardCount(definition, shardCount);
  }

  static void checkShardCount(SnapshotDefinition definition, long shardCount) {
    if (definition.hasShardCount() && shardCount != definition.expectedShardCount()) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT,
          "Found %d shards, but --expect-shards is %d"
              .formatted(shardCount, definition.expectedShardCount()));
    }
  }

  static void checkAllMatched(List<String> unmatchedPatterns) {
    if (!unmatchedPatterns.isEmpty()) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "No data file matches " + String.join(", ", unmatchedPatterns));
    }
  }

  static void checkNoVersion(SnapshotDefinition definition) {
    if (definition.inputOptions().table().version() != null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "--table-version applies only to the directory of a Delta or Iceberg table");
    }
  }

  static KeymineException createEmptyError(SnapshotDefinition definition) {
    return new KeymineException(
        ErrorCode.INVALID_INPUT,
        String.join(", ", definition.patterns())
            + (definition.inputOptions().table().where() == null
                ? " has no data file"
                : " has no data file that --where selects"));
  }
}
