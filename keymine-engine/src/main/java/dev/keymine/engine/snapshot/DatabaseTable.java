package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.snapshot.DatabaseRequests.SpoolShard;
import dev.keymine.engine.snapshot.DatabaseSessions.Reader;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.database.TableLayout;
import dev.keymine.storage.spi.DatabaseSource;
import dev.keymine.storage.spi.DatabaseSource.Consistency;
import dev.keymine.storage.spi.DatabaseUrl;
import dev.keymine.storage.spi.InputErrors;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.SnapshotSource;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import dev.keymine.storage.spool.SpoolWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A table whose shards are tables of PostgreSQL or MySQL. Each range of a shard becomes a spool on
 * the worker that has read it, and a shard of the snapshot. The id of the spools is that of the
 * job.
 */
final class DatabaseTable implements Connector {
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(60);

  private record SpooledShard(Reader reader, TableLayout layout, SpoolShard.Result result) {}

  private record Spool(String shardId, ShardLocation location, SpoolWriter.Summary summary) {}

  private final WorkerCalls calls;
  private final List<String> registeredIds;
  private final SnapshotDefinition definition;
  private final Duration retryTimeout;

  DatabaseTable(
      Transport transport,
      List<String> registeredIds,
      List<String> liveWorkerIds,
      SnapshotDefinition definition) {
    this(transport, registeredIds, liveWorkerIds, definition, RETRY_TIMEOUT);
  }

  DatabaseTable(
      Transport transport,
      List<String> registeredIds,
      List<String> liveWorkerIds,
      SnapshotDefinition definition,
      Duration retryTimeout) {
    this.registeredIds = registeredIds;
    calls = new WorkerCalls(transport, liveWorkerIds, /* toleratesLoss= */ false);
    this.definition = definition;
    this.retryTimeout = retryTimeout;
  }

  @Override
  public Snapshot createSnapshot(JobTag tag, UnaryOperator<TableSchema> projection) {
    SnapshotFiles.checkShardCount(definition, definition.patterns().size());
    List<Reader> readers = assignReaders(tag.jobId());
    // The snapshot of a single shard is one point in time.
    Consistency consistency =
        readers.size() == 1 ? Consistency.GLOBAL : definition.getConsistency();
    boolean needsLock = consistency == Consistency.GLOBAL && readers.size() > 1;
    DatabaseSessions sessions = new DatabaseSessions(calls, readers, needsLock, retryTimeout);
    List<SpooledShard> shards;
    try {
      shards = spoolShards(tag.jobId(), readers, sessions);
    } catch (RuntimeException e) {
      sessions.closeShards();
      throw e;
    }
    return buildSnapshot(tag, consistency, shards, projection);
  }

  /** The spools are the snapshot, so later changes of the table do not affect it. */
  @Override
  public void verifySnapshot(Snapshot snapshot) {}

  /** Gives each shard that names no worker to the one with the fewest. */
  private List<Reader> assignReaders(String spoolId) {
    List<DatabaseUrl> urls = definition.listDatabaseUrls();
    Map<String, Integer> shardCounts = new LinkedHashMap<>();
    calls.requireLiveIds().forEach(workerId -> shardCounts.put(workerId, 0));
    for (DatabaseUrl url : urls) {
      if (url.workerId() != null
          && shardCounts.computeIfPresent(url.workerId(), (_, count) -> count + 1) == null) {
        throw registeredIds.contains(url.workerId())
            ? new KeymineException(
                ErrorCode.UNAVAILABLE, url + ": its worker '" + url.workerId() + "' is down")
            : InputErrors.createInvalidInput(
                url, "its worker '" + url.workerId() + "' is not registered");
      }
    }
    List<Reader> readers = new ArrayList<>();
    for (DatabaseUrl url : urls) {
      String workerId = url.workerId();
      if (workerId == null) {
        workerId = Collections.min(shardCounts.entrySet(), Map.Entry.comparingByValue()).getKey();
        shardCounts.merge(workerId, 1, Integer::sum);
      }
      readers.add(new Reader(url, workerId, spoolId + "/" + readers.size()));
    }
    return readers;
  }

  /** Reads the shards in batches. The first has the first shard, and all with several ranges. */
  private static List<SpooledShard> spoolShards(
      String spoolId, List<Reader> readers, DatabaseSessions sessions) {
    Map<Reader, TableLayout> layouts = new HashMap<>();
    Map<Reader, SpoolShard> requests = new HashMap<>();
    Map<Reader, SpooledShard> shards = new HashMap<>();
    List<Reader> pending = new ArrayList<>(readers);
    while (!pending.isEmpty()) {
      Map<Reader, TableLayout> opened = sessions.openBatch(pending);
      List<Reader> batch = List.copyOf(opened.keySet());
      layouts.putAll(opened);
      List<Reader> compared =
          Stream.concat(Stream.of(readers.getFirst()), batch.stream()).distinct().toList();
      DatabaseSchemas schemas =
          new DatabaseSchemas(
              compared.stream().map(Reader::url).toList(),
              compared.stream().map(layouts::get).toList());
      schemas.checkLayouts();
      if (requests.isEmpty()) {
        Map<Reader, Integer> rangeCounts = sessions.openRanges(batch);
        int spoolCount = 0;
        for (Reader reader : readers) {
          List<String> spoolIds =
              IntStream.range(spoolCount, spoolCount + rangeCounts.getOrDefault(reader, 1))
                  .mapToObj(index -> DatabaseSource.formatSpoolId(spoolId, index))
                  .toList();
          spoolCount += spoolIds.size();
          requests.put(
              reader, new SpoolShard(reader.sessionId(), schemas.listColumnNames(), spoolIds));
        }
      }
      sessions.beginSnapshots(batch);
      Iterator<SpoolShard.Result> results =
          sessions
              .callReaders(batch, reader -> Objects.requireNonNull(requests.get(reader)))
              .iterator();
      opened.forEach(
          (reader, layout) -> shards.put(reader, new SpooledShard(reader, layout, results.next())));
      pending.removeIf(opened::containsKey);
    }
    return readers.stream().map(shards::get).toList();
  }

  private Snapshot buildSnapshot(
      JobTag tag,
      Consistency consistency,
      List<SpooledShard> shards,
      UnaryOperator<TableSchema> projection) {
    DatabaseSchemas schemas =
        new DatabaseSchemas(
            shards.stream().map(shard -> shard.reader().url()).toList(),
            shards.stream().map(SpooledShard::layout).toList());
    // Shards of different batches have not been compared yet.
    schemas.checkLayouts();
    if (definition.equalFiles() != SnapshotDefinition.EqualFiles.DISTINCT) {
      ShardCopies copies = new ShardCopies(consistency);
      shards.forEach(shard -> copies.addShard(shard.reader().url(), shard.result().summaries()));
    }
    List<Spool> spools = listSpools(shards);
    DatabaseSource source =
        new DatabaseSource(
            tag.jobId(),
            consistency,
            shards.stream()
                .map(shard ->
                    new DatabaseSource.Position(
                        shard.reader().url().toString(),
                        shard.layout().tableName(),
                        shard.result().logPosition(),
                        shard.layout().encoding()))
                .toList(),
            schemas.findPrimaryKey(),
            schemas.listColumnForms());
    return new SnapshotBuilder(calls, tag, definition)
        .buildSnapshot(
            new SnapshotSource(
                TableSource.Kind.valueOf(schemas.urls().getFirst().dialect().name()),
                null,
                null,
                null,
                List.of(),
                source),
            schemas.createSchema(spools.stream().map(Spool::summary).toList()),
            projection,
            (builder, schema) -> scanSpools(builder, schema, spools));
  }

  private static List<Spool> listSpools(List<SpooledShard> shards) {
    List<Spool> spools = new ArrayList<>();
    for (SpooledShard shard : shards) {
      Reader reader = shard.reader();
      SpoolShard.Result result = shard.result();
      for (int range = 0; range < result.paths().size(); range++) {
        spools.add(
            new Spool(
                reader.url() + (result.paths().size() == 1 ? "" : "#" + (range + 1)),
                new ShardLocation(reader.workerId(), result.paths().get(range)),
                result.summaries().get(range)));
      }
    }
    return spools;
  }

  private static List<Shard> scanSpools(
      SnapshotBuilder builder, TableSchema schema, List<Spool> spools) {
    Map<String, List<ShardFile>> filesByWorker = new TreeMap<>();
    for (Spool spool : spools) {
      filesByWorker
          .computeIfAbsent(spool.location().workerId(), _ -> new ArrayList<>())
          .add(ShardFile.ofLocalPath(spool.location().path()));
    }
    Map<ShardLocation, ScanShard.Result> scans = new HashMap<>();
    builder
        .scanFiles(filesByWorker, schema)
        .forEach(file -> scans.put(file.location(), file.scan()));
    List<Shard> shards = new ArrayList<>();
    for (Spool spool : spools) {
      ScanShard.Result scan = Objects.requireNonNull(scans.get(spool.location()));
      if (scan.rowCount() != spool.summary().rowCount()
          || !scan.checksum().equals(spool.summary().checksum())) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE,
            "The spool of %s on %s differs from what was written; retry"
                .formatted(spool.shardId(), spool.location().workerId()));
      }
      shards.add(
          new Shard(
              spool.shardId(),
              List.of(spool.location()),
              scan.sizeBytes(),
              scan.checksum(),
              scan.rowCount()));
    }
    return shards;
  }
}
