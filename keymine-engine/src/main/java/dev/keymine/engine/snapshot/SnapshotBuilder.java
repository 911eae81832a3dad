package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.SplitAssigner;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.run.ShardAdoption;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.snapshot.ShardGrouping.ScannedFile;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.expression.ColumnTypes;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.SnapshotSource;
import dev.keymine.storage.spi.TableSchema;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates snapshots. A snapshot is never silently a subset of the table, or a part of it twice. */
public final class SnapshotBuilder {
  /** Enough to occupy a worker's cores with small or compressed files. */
  static final int MAX_CONCURRENT_SCANS_PER_WORKER = 16;

  private final WorkerCalls calls;
  private final JobTag tag;
  private final SnapshotDefinition definition;

  SnapshotBuilder(WorkerCalls calls, JobTag tag, SnapshotDefinition definition) {
    this.calls = calls;
    this.tag = tag;
    this.definition = definition;
  }

  /**
   * Lists the files, which are the whole table, decides their schema and scans each of them.
   * Blocks; an interrupt cancels.
   */
  public static Snapshot build(
      Transport transport, List<String> workerIds, JobTag tag, SnapshotDefinition definition) {
    return new DiskTable(transport, workerIds, null, definition)
        .createSnapshot(tag, UnaryOperator.identity());
  }

  /** The steps for every kind of table. {@code scanShards} receives the final schema. */
  Snapshot buildSnapshot(
      SnapshotSource source,
      TableSchema sourceSchema,
      UnaryOperator<TableSchema> projection,
      BiFunction<SnapshotBuilder, TableSchema, List<Shard>> scanShards) {
    TableSchema schema =
        projection.apply(
            ColumnTypes.declareTypes(
                sourceSchema, definition.inputOptions().table().columnTypes()));
    List<Shard> shards = scanShards.apply(this, schema);
    List<ColumnShape> shapes =
        DescribeColumns.ofLargestShard(tag, shards, schema)
            .map(this::describeColumns)
            .orElse(List.of());
    Snapshot snapshot =
        new Snapshot(createSnapshotId(), definition.name(), schema, shards, source, shapes);
    ShardAdoption.adoptShards(calls.transport, calls.requireLiveIds(), snapshot);
    return snapshot;
  }

  Snapshot buildFromDisks(@Nullable TableCoverage coverage, UnaryOperator<TableSchema> projection) {
    if (calls.listLiveIds().isEmpty()) {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "No worker is registered");
    }
    SnapshotFiles.checkNoVersion(definition);
    Map<String, List<ShardFile>> filesByWorker = new LinkedHashMap<>();
    (definition.shards().isEmpty()
            ? SnapshotFiles.listPatterns(calls, definition, coverage)
            : SnapshotFiles.checkManifest(calls, definition))
        .forEach((id, paths) ->
            filesByWorker.put(id, paths.stream().map(ShardFile::ofLocalPath).toList()));
    TableSchema sourceSchema = null;
    while (sourceSchema == null) {
      sourceSchema = calls.tryCalls(() -> inferSchema(filesByWorker));
    }
    return buildSnapshot(
        SnapshotSource.ofFiles(definition.inputOptions().table().where()),
        sourceSchema,
        projection,
        (_, schema) -> groupFiles(scanFiles(filesByWorker, schema), coverage));
  }

  private TableSchema inferSchema(Map<String, List<ShardFile>> filesByWorker) {
    return SchemaInference.inferSchema(
        definition,
        filesByWorker.values().stream().flatMap(List::stream).map(ShardFile::getPath).toList(),
        filesByWorker.entrySet().stream().filter(worker -> calls.isLive(worker.getKey())).toList(),
        (workers, seed) ->
            WorkerCalls.mapWorkers(
                workers,
                worker ->
                    calls.call(
                        worker.getKey(),
                        new InferSchema(worker.getValue(), definition.inputOptions(), seed))),
        calls::checkNoLoss);
  }

  private List<Shard> groupFiles(List<ScannedFile> files, @Nullable TableCoverage coverage) {
    CharacterSetAgreement.checkAgreement(files);
    List<Shard> shards =
        definition.shards().isEmpty()
            ? ShardGrouping.groupByContent(files, definition.equalFiles())
            : ShardGrouping.groupByManifest(files, definition);
    SnapshotFiles.checkShardCount(calls, definition, shards.size());
    if (definition.equalFiles() == SnapshotDefinition.EqualFiles.REPLICAS
        && TableCoverage.mayHideLostShard(shards, calls.countLostWorkers())) {
      calls.checkNoLoss();
    }
    if (coverage != null) {
      coverage.checkShards(shards);
    }
    return shards;
  }

  /**
   * Returns a shard for each of {@code files}, which any worker can read, located at the worker
   * that has staged it. A file that a worker has encoded for an earlier snapshot stays there.
   */
  List<Shard> scanSharedFiles(List<ShardFile> files, TableSchema schema) {
    Map<ShardFile, ScannedFile> scans = new HashMap<>();
    Map<Integer, String> holderIds =
        ShardAdoption.findHolders(calls.transport, calls.requireLiveIds(), schema, files);
    for (int failedRoundCount = 0; !files.stream().allMatch(scans::containsKey); ) {
      if (failedRoundCount == WorkerCalls.MAX_READ_ATTEMPT_COUNT) {
        calls.checkNoReadFailure();
      }
      int readFailureCount = calls.countReadFailures();
      SplitAssigner assigner = new SplitAssigner();
      holderIds.values().removeIf(id -> !calls.isReader(id));
      for (int i = 0; i < files.size(); i++) {
        ShardFile file = files.get(i);
        ScannedFile scanned = scans.get(file);
        String holderId = scanned == null ? holderIds.get(i) : scanned.location().workerId();
        assigner.addFile(
            file.countBytes(file.file().sizeBytes()), Stream.ofNullable(holderId).toList());
      }
      Iterator<String> readerIds = assigner.assignSplits(calls.requireReaderIds()).iterator();
      Map<String, List<ShardFile>> filesByWorker = new TreeMap<>();
      files.forEach(file ->
          filesByWorker.computeIfAbsent(readerIds.next(), _ -> new ArrayList<>()).add(file));
      for (List<ShardFile> pending : filesByWorker.values()) {
        pending.removeIf(scans::containsKey);
        pending.sort(Comparator.comparingLong(file -> -file.countBytes(file.file().sizeBytes())));
      }
      scanFiles(filesByWorker, schema, calls::tryRead)
          .forEach(scanned -> scans.put(scanned.file(), scanned));
      failedRoundCount += calls.countReadFailures() > readFailureCount ? 1 : 0;
    }
    List<ScannedFile> ordered = files.stream().map(scans::get).toList();
    CharacterSetAgreement.checkAgreement(ordered);
    return ordered.stream().map(ScannedFile::toSharedShard).toList();
  }

  /** Returns the scans in order, without those that the tolerated loss of a worker prevents. */
  List<ScannedFile> scanFiles(Map<String, List<ShardFile>> filesByWorker, TableSchema schema) {
    return scanFiles(filesByWorker, schema, calls::tryCall);
  }

  private List<ScannedFile> scanFiles(
      Map<String, List<ShardFile>> filesByWorker,
      TableSchema schema,
      BiFunction<String, ScanShard, ScanShard.@Nullable Result> tryScan) {
    return WorkerCalls.mapWorkerFiles(
            filesByWorker,
            MAX_CONCURRENT_SCANS_PER_WORKER,
            (workerId, file) ->
                Optional.ofNullable(tryScan.apply(workerId, new ScanShard(tag, file, schema)))
                    .map(scan -> new ScannedFile(workerId, file, scan)))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Asks the first holder of the shard that answers, or any worker if the file is shared. */
  private List<ColumnShape> describeColumns(DescribeColumns request) {
    List<ShardLocation> locations = request.shard().locations();
    for (int i = 0; ; i++) {
      String workerId = locations.get(i).workerId();
      try {
        return request.shard().file() == null
            ? calls.call(workerId, request).shapes()
            : calls.callAny(calls.listLiveIds().indexOf(workerId), request).shapes();
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || i == locations.size() - 1) {
          throw e;
        }
      }
    }
  }

  /** Time and 64 random bits. {@code UUID.randomUUID} would load the security providers. */
  private static String createSnapshotId() {
    return HexFormat.of().toHexDigits(System.currentTimeMillis(), 12)
        + HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
  }
}
