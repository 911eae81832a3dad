package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.FileSetRules;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.spi.CatalogTable;
import dev.keymine.storage.spi.DeleteFile;
import dev.keymine.storage.spi.FileReference;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.SnapshotSource;
import dev.keymine.storage.spi.StoredField;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A Delta, Iceberg or S3 table, whose files several workers can read, at one version. */
public final class SharedTable implements Connector {
  /** A little under the 128 MiB of a usual row group, so that each becomes a shard. */
  private static final long MIN_RANGE_BYTES = 112 << 20;

  private final WorkerCalls workers;
  private final SnapshotDefinition definition;
  private final TableSource.Plan plan;
  private final List<String> holderIds;

  private SharedTable(
      WorkerCalls workers,
      SnapshotDefinition definition,
      TableSource.Plan plan,
      List<String> holderIds) {
    this.workers = workers;
    this.definition = definition;
    this.plan = plan;
    this.holderIds = holderIds;
  }

  /** Like the other overload, for workers that are all live and the whole cluster. */
  public static @Nullable SharedTable findTable(
      Transport transport, List<String> workerIds, SnapshotDefinition definition) {
    return findTable(transport, workerIds, workerIds, workerIds.size(), definition);
  }

  /**
   * Lists the files of the table that {@code definition} names, or returns null if it names plain
   * files on the workers' own disks.
   *
   * @param workerIds every registered worker, live or not
   * @param declaredWorkerCount the cluster's declared size, or 0 if none is declared
   */
  public static @Nullable SharedTable findTable(
      Transport transport,
      List<String> workerIds,
      List<String> liveWorkerIds,
      int declaredWorkerCount,
      SnapshotDefinition definition) {
    List<String> patterns = definition.patterns();
    WorkerCalls liveWorkers = new WorkerCalls(transport, liveWorkerIds, /* toleratesLoss= */ true);
    boolean inCatalog = !patterns.isEmpty() && CatalogTable.isCatalogPath(patterns.getFirst());
    if (inCatalog) {
      patterns = List.of(resolveTable(liveWorkers, patterns.getFirst()));
    }
    if (!patterns.isEmpty() && FileReference.isS3Path(patterns.getFirst())) {
      WorkerCalls readers = WorkerCalls.ofObjectStore(transport, liveWorkers.requireLiveIds());
      return new SharedTable(
          readers, definition, planTable(readers, definition, patterns), List.of());
    }
    if (patterns.size() != 1) {
      return null;
    }
    // Otherwise an absent worker may have a later version at the path, or shards of its own.
    boolean tableStated = inCatalog || definition.hasShardCount();
    WorkerCalls calls =
        new WorkerCalls(
            transport, tableStated ? liveWorkerIds : workerIds, /* toleratesLoss= */ tableStated);
    TableHolders holders = new TableHolders(calls, patterns.getFirst());
    if (holders.listIds().isEmpty()) {
      if (!inCatalog) {
        return null;
      }
      calls.checkNoLoss();
      throw InputErrors.createInvalidInput(
          definition.patterns().getFirst(),
          "its metadata file "
              + patterns.getFirst()
              + " does not exist under the data root of a live worker");
    }
    if (!tableStated) {
      TableCoverage.checkClusterSize(declaredWorkerCount, workerIds.size());
    }
    if (!inCatalog) {
      holders.checkNoOtherFiles();
    }
    WorkerCalls workers = new WorkerCalls(transport, holders.listIds(), /* toleratesLoss= */ true);
    TableSource.Plan plan = planTable(workers, definition, patterns);
    holders.checkSameTable(
        Objects.requireNonNull(plan.metadataPath()),
        /* isCurrent= */ definition.inputOptions().table().version() == null);
    workers = new WorkerCalls(transport, holders.listIds(), /* toleratesLoss= */ true);
    return new SharedTable(workers, definition, plan, workers.requireLiveIds());
  }

  private static TableSource.Plan planTable(
      WorkerCalls workers, SnapshotDefinition definition, List<String> patterns) {
    return workers.callAny(
        definition.name().hashCode(), new PlanTable(patterns, definition.inputOptions().table()));
  }

  private static String resolveTable(WorkerCalls workers, String path) {
    for (String workerId : workers.requireLiveIds()) {
      ResolveTable.Result result = workers.tryCall(workerId, new ResolveTable(path));
      if (result != null && result.metadataPath() != null) {
        return result.metadataPath();
      }
    }
    workers.checkNoLoss();
    throw new KeymineException(
        ErrorCode.INVALID_ARGUMENT,
        path
            + " needs a catalog; set KEYMINE_CATALOGS to a file of catalog properties, on the workers or for 'profile'");
  }

  /** Returns all files that the snapshot would read. A table's metadata may name files anywhere. */
  @Override
  public Stream<String> listPaths() {
    return plan.files().stream()
        .flatMap(file ->
            Stream.concat(
                Stream.of(file.file()),
                file.deletes().stream().map(DeleteFile::file).filter(Objects::nonNull)))
        .map(FileReference::path)
        .distinct();
  }

  @Override
  public Snapshot createSnapshot(JobTag tag, UnaryOperator<TableSchema> projection) {
    TableOptions options = definition.inputOptions().table();
    checkOptions(options);
    SnapshotFiles.checkShardCount(definition, plan.files().size());
    return new SnapshotBuilder(workers, tag, definition)
        .buildSnapshot(
            new SnapshotSource(
                plan.kind(), plan.version(), plan.metadataPath(), options.where(), holderIds),
            plan.schema() != null ? plan.schema() : inferSchema(),
            projection,
            this::scanShards);
  }

  /** Returns the verified shards of the table, without copies. */
  private List<Shard> scanShards(SnapshotBuilder builder, TableSchema schema) {
    List<Shard> shards = scanRanges(builder, schema);
    verifyRanges(shards, schema);
    checkRowCounts(shards);
    return plan.kind() == TableSource.Kind.FILES
        ? ShardGrouping.removeCopies(shards, definition.equalFiles())
        : shards;
  }

  private List<Shard> scanRanges(SnapshotBuilder builder, TableSchema schema) {
    List<ShardFile> parts = divideFiles(schema);
    try {
      return builder.scanSharedFiles(parts, schema);
    } catch (KeymineException e) {
      // A range of a CSV file can end inside a quoted field, and the next one then has a row
      // without an end. Whole files also give true line numbers.
      if ((e.getCode() != ErrorCode.INVALID_INPUT && e.getCode() != ErrorCode.LIMIT_EXCEEDED)
          || schema.format() != TableSchema.Format.CSV
          || parts.size() == plan.files().size()) {
        throw e;
      }
      return builder.scanSharedFiles(plan.files(), schema);
    }
  }

  /** An object needs no check, since each read names its ETag. */
  private void verifyRanges(List<Shard> shards, TableSchema schema) {
    Map<String, List<Shard>> rangesByPath = new TreeMap<>();
    for (Shard shard : shards) {
      ShardFile file = Objects.requireNonNull(shard.file());
      if (!file.coversWholeFile() && !FileReference.isS3Path(file.getPath())) {
        rangesByPath.computeIfAbsent(file.getPath(), _ -> new ArrayList<>()).add(shard);
      }
    }
    var _ =
        workers.mapFiles(List.copyOf(rangesByPath.values()), run -> new VerifyRanges(run, schema));
  }

  private void checkRowCounts(List<Shard> shards) {
    Map<String, Long> rowCounts = new TreeMap<>();
    for (Shard shard : shards) {
      rowCounts.merge(Objects.requireNonNull(shard.file()).getPath(), shard.rowCount(), Long::sum);
    }
    rowCounts.forEach((path, rowCount) -> {
      Long recordedCount = plan.rowCounts().get(path);
      if (recordedCount != null && !recordedCount.equals(rowCount)) {
        throw InputErrors.createInvalidInput(
            path,
            "the file has %d rows, but the table's metadata records %d; it or its deletion vector was overwritten"
                .formatted(rowCount, recordedCount));
      }
    });
  }

  private void checkOptions(TableOptions options) {
    String table = String.join(", ", definition.patterns());
    if (plan.kind() == TableSource.Kind.FILES) {
      SnapshotFiles.checkNoVersion(definition);
      if (!plan.files().isEmpty()) {
        FileSetRules.checkFiles(definition.toFileSelection(), List.of(plan.listing()));
      }
    } else if (definition.inputOptions().hasCsvOptions() || options.partitionColumns() != null) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          table
              + " has its own schema; the CSV options and --no-partition-columns apply only to plain files");
    }
    // A Delta or Iceberg table whose rows were all deleted still has a schema.
    if (plan.files().isEmpty() && (plan.schema() == null || options.where() != null)) {
      throw SnapshotFiles.createEmptyError(definition);
    }
  }

  private TableSchema inferSchema() {
    return SchemaInference.inferSchema(
        definition,
        plan.files().stream().map(ShardFile::getPath).toList(),
        plan.files(),
        (files, seed) ->
            workers.mapFiles(files, run -> new InferSchema(run, definition.inputOptions(), seed)),
        () -> {});
  }

  private List<ShardFile> divideFiles(TableSchema schema) {
    List<ShardFile> parts = new ArrayList<>();
    List<ShardFile> largeFiles = new ArrayList<>();
    for (ShardFile file : plan.files()) {
      boolean large = file.file().sizeBytes() > MIN_RANGE_BYTES * 3 / 2;
      (large ? largeFiles : parts).add(file);
    }
    for (DivideFiles.Result result :
        workers.mapFiles(largeFiles, run -> new DivideFiles(run, schema, MIN_RANGE_BYTES))) {
      parts.addAll(result.parts());
    }
    InputErrors.checkFileCount(parts.size());
    // The sort is stable, so the ranges of a file stay in order.
    parts.sort(Comparator.comparing(ShardFile::getPath));
    return parts;
  }

  /**
   * Throws {@code CONFLICT} unless this is the version, with the files, that {@code snapshot} has.
   */
  @Override
  public void verifySnapshot(Snapshot snapshot) {
    Set<ShardFile> storedFiles = new LinkedHashSet<>();
    for (Shard shard : snapshot.shards()) {
      if (shard.file() != null) {
        storedFiles.add(shard.file().withRange(0, Long.MAX_VALUE));
      }
    }
    if (!Objects.equals(plan.version(), snapshot.source().version())
        || (plan.schema() != null
            && !clearPadding(plan.schema()).equals(clearPadding(snapshot.schema())))) {
      throw SnapshotVerifier.createConflict(
          snapshot, String.join(", ", definition.patterns()) + " has changed");
    }
    Set<ShardFile> addedFiles = new LinkedHashSet<>(plan.files());
    for (ShardFile file : storedFiles) {
      if (!addedFiles.remove(file)) {
        boolean exists =
            plan.files().stream().anyMatch(other -> other.getPath().equals(file.getPath()));
        throw SnapshotVerifier.createConflict(
            snapshot, file.getPath() + (exists ? " has changed" : " was removed"));
      }
    }
    Map<ShardFile, ComputeChecksum.Result> checksums = new HashMap<>();
    for (ShardFile file : addedFiles) {
      if (plan.kind() != TableSource.Kind.FILES
          || definition.equalFiles() != SnapshotDefinition.EqualFiles.REPLICAS
          || storedFiles.stream()
              .noneMatch(stored -> isCopy(file, stored, snapshot.schema(), checksums))) {
        throw SnapshotVerifier.createConflict(
            snapshot, file.getPath() + " was added or has changed");
      }
    }
  }

  /**
   * The snapshots of release 0.3.0 do not record {@link StoredField#padded} or {@link
   * TableSchema#dottedPaths}.
   */
  private static TableSchema clearPadding(TableSchema schema) {
    List<TableColumn> columns = new ArrayList<>();
    for (TableColumn column : schema.columns()) {
      StoredField field = column.field();
      columns.add(
          new TableColumn(
              column.name(),
              column.type(),
              column.unsupportedReason(),
              column.origin(),
              field == null
                  ? null
                  : new StoredField(field.id(), field.paths(), field.defaultText())));
    }
    return new TableSchema(columns, schema.format(), schema.csvDialect(), Map.of());
  }

  /**
   * Returns whether a snapshot with {@code stored} omits {@code file}. Equal objects may have
   * different ETags.
   */
  private boolean isCopy(
      ShardFile file,
      ShardFile stored,
      TableSchema schema,
      Map<ShardFile, ComputeChecksum.Result> checksums) {
    Function<ShardFile, ComputeChecksum.Result> computeChecksum =
        object -> workers.callAny(0, new ComputeChecksum(object));
    return file.file().sizeBytes() == stored.file().sizeBytes()
        && (schema.columns().stream()
                .noneMatch(column -> column.origin() == TableColumn.Origin.DIRECTORY)
            || PartitionDirectories.parsePartition(file.getPath())
                .equals(PartitionDirectories.parsePartition(stored.getPath())))
        && checksums
            .computeIfAbsent(file, computeChecksum)
            .equals(checksums.computeIfAbsent(stored, computeChecksum));
  }
}
