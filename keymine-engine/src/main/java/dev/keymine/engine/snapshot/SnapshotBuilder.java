package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.run.ShardAdoption;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.snapshot.ShardGrouping.ScannedFile;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.expression.ColumnTypes;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.SnapshotSource;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Creates snapshots. A snapshot is never silently a subset of the table, or a part of it twice. */
public final class SnapshotBuilder {
  /** Enough to occupy a worker's cores with small or compressed files. */
  static final int MAX_CONCURRENT_SCANS_PER_WORKER = 16;

  private SnapshotBuilder() {}

  /**
   * Like {@link #build}, but without a shard count or a manifest, the registered workers must be
   * the whole cluster.
   *
   * @param workerIds every registered worker, live or not
   * @param declaredWorkerCount the cluster's declared size, or 0 if none is declared
   */
  public static Snapshot buildOnCluster(
      Transport transport,
      List<String> workerIds,
      int declaredWorkerCount,
      JobTag tag,
      SnapshotDefinition definition) {
    return buildSnapshot(
        transport,
        workerIds,
        tag,
        definition,
        TableCoverage.isTableStated(definition)
            ? null
            : new TableCoverage(declaredWorkerCount, definition.equalFiles()),
        SchemaInference::requireEveryColumn);
  }

  /**
   * Lists the files, which are the whole table, decides their schema and scans each of them.
   * Blocks; an interrupt cancels.
   */
  public static Snapshot build(
      Transport transport, List<String> workerIds, JobTag tag, SnapshotDefinition definition) {
    return build(transport, workerIds, tag, definition, UnaryOperator.identity());
  }

  /** The same, with the schema that {@code projection} returns for that of the files. */
  public static Snapshot build(
      Transport transport,
      List<String> workerIds,
      JobTag tag,
      SnapshotDefinition definition,
      UnaryOperator<TableSchema> projection) {
    return buildSnapshot(transport, workerIds, tag, definition, null, projection);
  }

  private static Snapshot buildSnapshot(
      Transport transport,
      List<String> workerIds,
      JobTag tag,
      SnapshotDefinition definition,
      @Nullable TableCoverage coverage,
      UnaryOperator<TableSchema> projection) {
    if (workerIds.isEmpty()) {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "No worker is registered");
    }
    SnapshotFiles.checkNoVersion(definition);
    WorkerCalls calls = new WorkerCalls(transport, workerIds, definition);
    boolean hasManifest = !definition.shards().isEmpty();
    Map<String, List<String>> pathsByWorker =
        hasManifest
            ? SnapshotFiles.checkManifest(calls, definition)
            : SnapshotFiles.listPatterns(calls, definition, coverage);
    TableSchema schema =
        projection.apply(
            ColumnTypes.declareTypes(
                new SchemaInference(calls, pathsByWorker, definition).inferSchema(),
                definition.inputOptions().table().columnTypes()));
    List<ScannedFile> files = scanFiles(calls, pathsByWorker, tag, schema);
    CharacterSetAgreement.checkAgreement(files);
    List<Shard> shards =
        hasManifest
            ? ShardGrouping.groupByManifest(files, definition)
            : ShardGrouping.groupByContent(files, definition.equalFiles());
    SnapshotFiles.checkShardCount(calls, definition, shards.size());
    if (definition.equalFiles() == SnapshotDefinition.EqualFiles.REPLICAS
        && TableCoverage.mayHideLostShard(shards, calls.countLostWorkers())) {
      calls.checkNoLoss();
    }
    if (coverage != null) {
      coverage.checkShards(shards);
    }
    Snapshot snapshot =
        new Snapshot(
            createSnapshotId(),
            definition.name(),
            schema,
            shards,
            SnapshotSource.ofFiles(definition.inputOptions().table().where()),
            DescribeColumns.ofLargestShard(tag, shards, schema)
                .map(request -> describeColumns(calls, request))
                .orElse(List.of()));
    ShardAdoption.adoptShards(transport, calls.listLiveIds(), snapshot);
    return snapshot;
  }

  /** Asks the first holder of the shard that answers. */
  private static List<ColumnShape> describeColumns(WorkerCalls calls, DescribeColumns request) {
    List<ShardLocation> locations = request.shard().locations();
    for (int i = 0; ; i++) {
      try {
        return calls.call(locations.get(i).workerId(), request).shapes();
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || i == locations.size() - 1) {
          throw e;
        }
      }
    }
  }

  private static List<ScannedFile> scanFiles(
      WorkerCalls calls, Map<String, List<String>> pathsByWorker, JobTag tag, TableSchema schema) {
    Function<String, List<Optional<ScannedFile>>> scanOnWorker =
        workerId ->
            Futures.mapConcurrently(
                Objects.requireNonNull(pathsByWorker.get(workerId)),
                MAX_CONCURRENT_SCANS_PER_WORKER,
                path ->
                    Optional.ofNullable(calls.tryCall(workerId, new ScanShard(tag, path, schema)))
                        .map(scan -> new ScannedFile(new ShardLocation(workerId, path), scan)));
    List<ScannedFile> files = new ArrayList<>();
    for (List<Optional<ScannedFile>> workerFiles :
        WorkerCalls.mapWorkers(pathsByWorker.keySet(), scanOnWorker)) {
      workerFiles.forEach(file -> file.ifPresent(files::add));
    }
    return files;
  }

  /** Time and 64 random bits. {@code UUID.randomUUID} would load the security providers. */
  static String createSnapshotId() {
    return HexFormat.of().toHexDigits(System.currentTimeMillis(), 12)
        + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }
}
