package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Plain files, each of which only the workers that have it on their own disks can read.
 *
 * @param declaredWorkerCount as in {@link Connector#openOnCluster}; null if no worker can be absent
 */
record DiskTable(
    Transport transport,
    List<String> workerIds,
    @Nullable Integer declaredWorkerCount,
    SnapshotDefinition definition)
    implements Connector {

  /** Returns the table whose files, which all workers see, are assigned to them in turn. */
  static DiskTable distributeFiles(
      Transport transport, List<String> workerIds, SnapshotDefinition definition) {
    if (workerIds.size() == 1) {
      return new DiskTable(transport, workerIds, null, definition);
    }
    InputOptions options = definition.inputOptions();
    List<SnapshotDefinition.ManifestShard> shards = new ArrayList<>();
    ListFiles.Result listing =
        transport.call(
            workerIds.getFirst(), new ListFiles(definition.patterns(), options.table(), null));
    SnapshotFiles.checkAllMatched(listing.unmatchedPatterns());
    SnapshotFiles.checkShardCount(definition, listing.paths().size());
    for (String path : listing.paths()) {
      String workerId = workerIds.get(shards.size() % workerIds.size());
      shards.add(
          new SnapshotDefinition.ManifestShard(path, List.of(new ShardLocation(workerId, path))));
    }
    return new DiskTable(
        transport,
        workerIds,
        null,
        SnapshotDefinition.ofManifest(definition.name(), shards, options));
  }

  @Override
  public Snapshot createSnapshot(JobTag tag, UnaryOperator<TableSchema> projection) {
    return new SnapshotBuilder(new WorkerCalls(transport, workerIds, definition), tag, definition)
        .buildFromDisks(
            declaredWorkerCount == null || TableCoverage.isTableStated(definition)
                ? null
                : new TableCoverage(declaredWorkerCount, definition.equalFiles()),
            projection);
  }

  @Override
  public void verifySnapshot(Snapshot snapshot) {
    if (declaredWorkerCount != null && !TableCoverage.isTableStated(definition)) {
      TableCoverage.checkClusterSize(declaredWorkerCount, workerIds.size());
    }
    SnapshotVerifier.verifyFiles(transport, workerIds, definition, snapshot);
  }
}
