package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.encoding.staging.LargeRowLimiter;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.storage.NamedFiles;
import dev.keymine.storage.PartitionDirectories;
import dev.keymine.storage.SchemaUnion;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.Storage;
import dev.keymine.storage.TableDirectories;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.iceberg.IcebergCatalogs;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.TableSource;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.LongAdder;

/** The worker side of {@link SnapshotBuilder}, and row look-ups. */
public final class SnapshotOperators {
  /** {@link CountSkippedRows} holds as many CSV splits in memory as {@link ReadRow}. */
  private static final int COUNTED_SPLIT_CONCURRENCY = 2;

  private final WorkerContext context;
  private final LargeRowLimiter largeRows;

  public SnapshotOperators(WorkerContext context) {
    this.context = context;
    largeRows = new LargeRowLimiter(MemoryBudget.of(context.memory()));
  }

  public void registerHandlers(RequestRouter router) {
    router.register(
        ListFiles.class,
        request -> request.listUnder(context.getStorage().withScope(request.scope()).dataRoot()));
    router.registerAction(VerifyFiles.class, this::checkFiles);
    router.register(ComputeChecksum.class, this::computeChecksum);
    router.register(
        FindTable.class,
        request ->
            new FindTable.Result(
                TableDirectories.isLocalTable(context.dataRoot(), request.patterns())));
    router.register(ResolveTable.class, SnapshotOperators::resolveTable);
    router.register(PlanTable.class, this::planTable);
    router.register(
        FindVersion.class,
        request ->
            new FindVersion.Result(
                getSource(context.getStorage(), request.patterns()).findCurrentMetadata()));
    router.register(DivideFiles.class, this::divideFiles);
    router.registerAction(VerifyRanges.class, request -> request.verifyFiles(context.getStorage()));
    router.register(InferSchema.class, this::inferSchema);
    router.register(ReadRow.class, this::readRow);
    router.register(ReadSpooledRows.class, request -> RowSpool.readRows(context.jobs(), request));
    router.register(CountSkippedRows.class, this::countSkippedRows);
  }

  private void checkFiles(VerifyFiles request) {
    DataRoot dataRoot = context.getStorage().withScope(request.scope()).dataRoot();
    Map<Map.Entry<Path, Set<String>>, String> pathsByFile = new HashMap<>();
    for (String path : request.paths()) {
      // A manifest may state that several partitions have the rows of one file.
      String otherPath =
          pathsByFile.putIfAbsent(
              Map.entry(dataRoot.resolveFile(path), PartitionDirectories.parsePartition(path)),
              path);
      if (otherPath != null) {
        throw new KeymineException(
            ErrorCode.INVALID_ARGUMENT,
            "The manifest lists one file twice, as " + otherPath + " and as " + path);
      }
    }
    NamedFiles.checkLocalFiles(dataRoot, request.paths());
  }

  private ComputeChecksum.Result computeChecksum(ComputeChecksum request) {
    return new ComputeChecksum.Result(
        ShardChecksums.computeFileChecksum(context.getStorage().openFile(request.file())));
  }

  private static ResolveTable.Result resolveTable(ResolveTable request) {
    return new ResolveTable.Result(IcebergCatalogs.findTable(request.path()));
  }

  private TableSource.Plan planTable(PlanTable request) {
    Storage storage =
        context
            .getStorage()
            .withS3Endpoint(request.options().s3Endpoint())
            .withScope(request.scope());
    return getSource(storage, request.patterns())
        .planTable(request.options(), request.maxEqualityDeleteCount());
  }

  private static TableSource getSource(Storage storage, List<String> patterns) {
    TableSource source = TableDirectories.findSource(storage, patterns);
    if (source == null) {
      throw new KeymineException(
          ErrorCode.INVALID_INPUT, patterns.getFirst() + " is no longer a table");
    }
    return source;
  }

  private DivideFiles.Result divideFiles(DivideFiles request) {
    List<ShardFile> parts = new ArrayList<>();
    Futures.mapConcurrently(
            request.files(),
            SnapshotBuilder.MAX_CONCURRENT_SCANS_PER_WORKER,
            file ->
                ShardReaders.divideFile(
                    context.getStorage(), file, request.schema(), request.minBytes()))
        .forEach(parts::addAll);
    return new DivideFiles.Result(parts);
  }

  private InferSchema.Result inferSchema(InferSchema request) {
    return new InferSchema.Result(
        SchemaUnion.inferSchema(
            request.seed(),
            context.getStorage().withScope(request.scope()),
            request.files(),
            request.options()));
  }

  private CountSkippedRows.Result countSkippedRows(CountSkippedRows request) {
    LongAdder skippedRowCount = new LongAdder();
    new ShardPass(request.file(), request.schema(), request.checksum())
        .readSplits(
            context.getStorage(),
            context.getCompute(request.tag()),
            new Semaphore(COUNTED_SPLIT_CONCURRENCY),
            split -> {
              split.parse(_ -> {});
              skippedRowCount.add(split.getSkippedRowCount());
            });
    return new CountSkippedRows.Result(skippedRowCount.sum());
  }

  private ReadRow.Result readRow(ReadRow request) {
    try (RowSpool spool = new RowSpool(context, request);
        LargeRowLimiter.FilePermit permit = largeRows.createPermit()) {
      ReadRow.Result result =
          new RowLookup(request, context.getStorage(), spool)
              .readRows(context.getCompute(request.tag()), permit::acquireOnce);
      return request.maxTextLength() > 0 ? RowText.formatRows(request, result) : result;
    }
  }
}
