package dev.keymine.engine.encoding.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ComputePool;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodedShard;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ListColumns;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.run.EncodingDriver;
import dev.keymine.engine.encoding.run.ShardAdoption;
import dev.keymine.engine.encoding.staging.StagingArea;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.kernel.record.CodeSource;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.rpc.InMemoryTransport;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.ShardReaders;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.IntUnaryOperator;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Workers in one process that run the encoder only. Tests can intercept every request. */
final class TestCluster implements Transport, AutoCloseable {
  static final JobTag TAG = new JobTag("job", 0, "user", JobOptions.Priority.NORMAL);

  private final Path directory;
  private final Settings settings;
  private final UnaryOperator<Transport> transportDecorator;
  private final InMemoryTransport network = new InMemoryTransport();
  private final Map<String, Worker> workers = new ConcurrentHashMap<>();
  private final Map<Class<?>, AtomicInteger> requestCounts = new ConcurrentHashMap<>();
  private final Queue<Path> openedFiles = new ConcurrentLinkedQueue<>();
  private final Queue<Message> messages = new ConcurrentLinkedQueue<>();
  private final Set<List<String>> cutLinks = ConcurrentHashMap.newKeySet();
  private final AtomicInteger droppedRequestCount = new AtomicInteger();
  private volatile BiConsumer<String, Request<?>> interceptor = (_, _) -> {};
  private volatile StagingArea.ReaderFactory readerFactory = ShardReaders::openShard;

  record Settings(long memoryBytes, long cacheBytes, boolean persistCache, int hashBits) {
    static final Settings DEFAULT = new Settings(256 << 20, 1L << 30, true, 64);
  }

  record Message(String sourceId, String targetId, Request<?> request) {}

  record Worker(WorkerContext context, EncodingOperators operators, RequestRouter router) {}

  TestCluster(Path directory, int workerCount, Settings settings) {
    this(directory, workerCount, settings, UnaryOperator.identity());
  }

  TestCluster(
      Path directory,
      int workerCount,
      Settings settings,
      UnaryOperator<Transport> transportDecorator) {
    this.transportDecorator = transportDecorator;
    this.directory = directory;
    this.settings = settings;
    for (int i = 0; i < workerCount; i++) {
      startWorker("w" + i);
    }
  }

  void startWorker(String workerId) {
    EngineConfig config =
        new EngineConfig(
            workerId,
            2,
            settings.memoryBytes(),
            createCacheLink(workerId),
            settings.cacheBytes(),
            settings.persistCache(),
            settings.hashBits());
    WorkerContext context =
        new WorkerContext(
            config,
            transportDecorator.apply(createTransport(workerId)),
            DirectoryDataRoot.createConfined(directory),
            new ComputePool(2),
            new MemoryPool(settings.memoryBytes()),
            new JobRegistry(),
            new SharedDisk(config.cacheDirectory()),
            () -> {},
            new KernelSelector());
    EncodingOperators operators =
        new EncodingOperators(
            context,
            (storage, file, schema, sizing) -> {
              openedFiles.add(storage.openFile(file).findLocalPath());
              return readerFactory.open(storage, file, schema, sizing);
            });
    RequestRouter router = new RequestRouter();
    operators.registerHandlers(router);
    router.registerAction(DropSnapshot.class, operators::dropSnapshot);
    workers.put(workerId, new Worker(context, operators, router));
    network.addNode(workerId, router);
  }

  void stopWorker(String workerId) {
    network.removeNode(workerId);
    Worker worker = workers.remove(workerId);
    worker.context().jobs().expireJobs(Duration.ZERO);
    worker.operators().close();
    worker.context().computePool().close();
    try {
      Files.delete(worker.context().config().cacheDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /**
   * Returns a link to the worker's cache directory, which is removed when the worker stops. Its
   * handlers may still run then, and must not reach the files of its successor.
   */
  private Path createCacheLink(String workerId) {
    try {
      return Files.createSymbolicLink(
          directory.resolve("cache-link-" + UUID.randomUUID()),
          Files.createDirectories(directory.resolve("cache-" + workerId)));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  void restartWorker(String workerId) {
    stopWorker(workerId);
    startWorker(workerId);
  }

  Worker getWorker(String workerId) {
    return workers.get(workerId);
  }

  Collection<Worker> listWorkers() {
    return workers.values();
  }

  void setInterceptor(BiConsumer<String, Request<?>> interceptor) {
    this.interceptor = interceptor;
  }

  void setReaderFactory(StagingArea.ReaderFactory readerFactory) {
    this.readerFactory = readerFactory;
  }

  int countRequests(Class<?> type) {
    return requestCounts.getOrDefault(type, new AtomicInteger()).get();
  }

  int getOpenedFileCount() {
    return openedFiles.size();
  }

  /** Returns the names of the shard files that were opened since the previous call. */
  List<String> takeOpenedFileNames() {
    return Stream.generate(openedFiles::poll)
        .takeWhile(Objects::nonNull)
        .map(file -> file.getFileName().toString())
        .toList();
  }

  /** Returns the requests that workers have sent since the previous call. */
  List<Message> takeMessages() {
    return Stream.generate(messages::poll).takeWhile(Objects::nonNull).toList();
  }

  /** Makes all later requests from {@code sourceId} to {@code targetId} fail. */
  void cutLink(String sourceId, String targetId) {
    cutLinks.add(List.of(sourceId, targetId));
  }

  void restoreLinks() {
    cutLinks.clear();
  }

  int getDroppedRequestCount() {
    return droppedRequestCount.get();
  }

  private Transport createTransport(String sourceId) {
    return new Transport() {
      @Override
      public <R> CompletableFuture<R> send(String targetId, Request<R> request) {
        if (cutLinks.contains(List.of(sourceId, targetId))) {
          droppedRequestCount.incrementAndGet();
          return CompletableFuture.failedFuture(
              new KeymineException(ErrorCode.UNAVAILABLE, "The link is cut"));
        }
        messages.add(new Message(sourceId, targetId, request));
        return TestCluster.this.send(targetId, request);
      }
    };
  }

  @Override
  public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
    requestCounts.computeIfAbsent(request.getClass(), _ -> new AtomicInteger()).incrementAndGet();
    interceptor.accept(nodeId, request);
    return network.send(nodeId, request);
  }

  Path getShardFile(String snapshotId, int shardIndex, String workerId) {
    return directory.resolve(snapshotId + "-" + shardIndex + "-" + workerId + ".csv");
  }

  List<Path> listCacheFiles(String workerId) {
    Path cacheDirectory = directory.resolve("cache-" + workerId).resolve("encoding");
    String[] names = Objects.requireNonNullElse(cacheDirectory.toFile().list(), new String[0]);
    return Arrays.stream(names).map(cacheDirectory::resolve).toList();
  }

  List<Path> listCacheFiles(String workerId, String suffix) {
    return listCacheFiles(workerId).stream()
        .filter(file -> file.toString().endsWith(suffix))
        .toList();
  }

  /** Writes shard {@code i} to {@code replicaCount} workers from worker {@code i}, and scans it. */
  Snapshot createSnapshot(String id, TestTable table, int replicaCount) throws IOException {
    return createSnapshot(id, table, replicaCount, shardIndex -> shardIndex);
  }

  /** As above, with shard {@code i} from worker {@code getWorkerIndex(i)}. */
  Snapshot createSnapshot(
      String id, TestTable table, int replicaCount, IntUnaryOperator getWorkerIndex)
      throws IOException {
    List<Shard> shards = new ArrayList<>();
    for (int shardIndex = 0; shardIndex < table.shards().size(); shardIndex++) {
      List<ShardLocation> locations = new ArrayList<>();
      ScanShard.Result scan = null;
      for (int replicaIndex = 0; replicaIndex < replicaCount; replicaIndex++) {
        String workerId =
            "w" + (getWorkerIndex.applyAsInt(shardIndex) + replicaIndex) % workers.size();
        Path file =
            Files.writeString(getShardFile(id, shardIndex, workerId), table.formatCsv(shardIndex));
        locations.add(new ShardLocation(workerId, file.getFileName().toString()));
        scan =
            call(
                workerId,
                new ScanShard(
                    TAG, ShardFile.ofLocalPath(file.getFileName().toString()), table.getSchema()));
      }
      assertThat(scan.rowCount()).isEqualTo(table.shards().get(shardIndex).size());
      shards.add(
          new Shard(
              "shard-" + shardIndex,
              locations,
              scan.sizeBytes(),
              scan.checksum(),
              scan.rowCount()));
    }
    Snapshot snapshot = new Snapshot(id, id, table.getSchema(), shards);
    ShardAdoption.adoptShards(this, List.copyOf(workers.keySet()), snapshot);
    return snapshot;
  }

  Encoding encode(Snapshot snapshot) {
    List<WorkerCapacity> live =
        workers.keySet().stream()
            .map(id -> new WorkerCapacity(id, 2, settings.memoryBytes()))
            .toList();
    String driverId = Collections.min(workers.keySet());
    return EncodingDriver.ensureEncoded(createTransport(driverId), driverId, TAG, snapshot, live);
  }

  int countCachedShards(String workerId, Snapshot snapshot) {
    int columnCount =
        call(workerId, new ListColumns(snapshot.id())).columns().stream()
            .mapToInt(column -> column.shardIndexes().size())
            .sum();
    return columnCount / snapshot.schema().columns().size();
  }

  long[] readColumn(Encoding encoding, int columnIndex) {
    LongStream.Builder codes = LongStream.builder();
    for (int shardIndex = 0; shardIndex < encoding.shardWorkerIds().size(); shardIndex++) {
      EncodedShard shard =
          getWorker(encoding.shardWorkerIds().get(shardIndex))
              .operators()
              .getShard(encoding.id(), shardIndex);
      for (int chunkIndex = 0; chunkIndex < shard.getChunkCount(); chunkIndex++) {
        long[] chunk = new long[shard.getRowCount(chunkIndex)];
        shard.readCodes(chunkIndex, columnIndex, chunk);
        Arrays.stream(chunk).forEach(codes);
        long[] gathered = new long[2];
        shard.gatherCodes(chunkIndex, columnIndex, new int[] {chunk.length - 1, 0}, 2, gathered);
        assertThat(gathered).containsExactly(chunk[chunk.length - 1], chunk[0]);
      }
    }
    return codes.build().toArray();
  }

  /** Each worker's corrupt files are found by one failed attempt for each shard and dictionary. */
  Encoding assertExactAfterRetries(Snapshot snapshot, TestTable table) {
    for (int attempt = 0; ; attempt++) {
      try {
        Encoding encoding = encode(snapshot);
        assertExact(encoding, table);
        return encoding;
      } catch (KeymineException e) {
        assertThat(e.getCode()).as("%s", e).isEqualTo(ErrorCode.STATE_LOST);
        assertThat(attempt).as("failed attempts: %s", e).isLessThan(12);
      }
    }
  }

  /** Asserts that, across all shards, two values are equal exactly if their codes are. */
  void assertExact(Encoding encoding, TestTable table) {
    List<String[]> rows = table.shards().stream().flatMap(List::stream).toList();
    for (int columnIndex = 0; columnIndex < table.columnCount(); columnIndex++) {
      long[] codes = readColumn(encoding, columnIndex);
      assertThat(codes).hasSize(rows.size());
      Map<String, Long> codeByValue =
          new HashMap<>(Collections.singletonMap(null, CodeSource.NULL_CODE));
      int mismatchCount = 0;
      long nullCount = 0;
      for (int row = 0; row < codes.length; row++) {
        Long earlier = codeByValue.putIfAbsent(rows.get(row)[columnIndex], codes[row]);
        mismatchCount += earlier != null && earlier != codes[row] ? 1 : 0;
        nullCount += rows.get(row)[columnIndex] == null ? 1 : 0;
      }
      Encoding.Column column = encoding.columns().get(columnIndex);
      assertThat(mismatchCount).as("values with two codes in column %d", columnIndex).isZero();
      assertThat(new HashSet<>(codeByValue.values()).size())
          .as("distinct codes in column %d", columnIndex)
          .isEqualTo(codeByValue.size());
      assertThat(column.nullCount()).isEqualTo(nullCount);
      assertThat(column.codeBits()).isBetween(1, CodeSource.MAX_CODE_BITS);
      assertThat(Arrays.stream(codes).reduce(0, (a, b) -> a | b) >>> column.codeBits()).isZero();
    }
  }

  static void waitUntil(BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds until the timeout")
          .isPositive();
      Futures.sleep(Duration.ofMillis(5));
    }
  }

  @Override
  public void close() {
    List.copyOf(workers.keySet()).forEach(this::stopWorker);
  }
}
