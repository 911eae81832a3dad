package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.api.JobOptions;
import dev.keymine.api.JobProgress;
import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.CarrierWatchdog;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.encoding.protocol.EncodingProtocol;
import dev.keymine.engine.encoding.run.ShardAdoption;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.DiscoveryJob;
import dev.keymine.engine.snapshot.SnapshotBuilder;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Routing;
import dev.keymine.storage.file.DirectoryDataRoot;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.testing.FaultyNetwork.Message;
import java.io.File;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Workers in this process that can crash and restart, on a {@link FaultyNetwork}. */
final class FaultyCluster implements AutoCloseable {
  /** Exceeds a test job on a loaded machine, so that no copy hides the loss of a shard. */
  private static final Duration LONG_COPY_DELAY = Duration.ofMinutes(1);

  static final String DRIVER_ID = getWorkerId(0);

  final FaultyNetwork network = new FaultyNetwork();
  private final Path directory;
  private final Resources resources;
  private final Routing routing;
  private final int hashBits;
  private final Duration copyDelay;
  private final List<String> workerIds;
  private final Map<String, Worker> workers = new ConcurrentHashMap<>();
  private final AtomicLong killCount = new AtomicLong();
  private final BlockingQueue<JobOutcome> interimOutcomes = new LinkedBlockingQueue<>();
  private volatile @Nullable JobProgress progress;

  static {
    CarrierWatchdog.startWatching(); // As a node does.
  }

  /** The budgets of each worker. */
  record Resources(long memoryBytes, long cacheBytes, long driverMemoryBytes) {
    static final Resources DEFAULT = new Resources(64 << 20, Long.MAX_VALUE, 64 << 20);
  }

  private record Worker(WorkerEngine engine, AtomicBoolean alive) {}

  FaultyCluster(Path directory, int workerCount, Resources resources) {
    this(directory, workerCount, resources, Routing.DIRECT);
  }

  FaultyCluster(Path directory, int workerCount, Resources resources, Routing routing) {
    this(directory, workerCount, resources, routing, Long.SIZE);
  }

  FaultyCluster(
      Path directory, int workerCount, Resources resources, Routing routing, int hashBits) {
    this(directory, workerCount, resources, routing, hashBits, EngineConfig.DEFAULT_COPY_DELAY);
  }

  FaultyCluster(
      Path directory,
      int workerCount,
      Resources resources,
      Routing routing,
      int hashBits,
      Duration copyDelay) {
    this.copyDelay = copyDelay;
    this.hashBits = hashBits;
    this.routing = routing;
    this.directory = directory;
    this.resources = resources;
    workerIds = IntStream.range(0, workerCount).mapToObj(FaultyCluster::getWorkerId).toList();
    workerIds.forEach(this::startWorker);
  }

  /** For a test that expects a job to be held, or counts what copies would add to. */
  static FaultyCluster createWithoutCopies(Path directory, int workerCount, Resources resources) {
    return new FaultyCluster(
        directory, workerCount, resources, Routing.DIRECT, Long.SIZE, LONG_COPY_DELAY);
  }

  static String getWorkerId(int workerIndex) {
    return "worker-" + workerIndex;
  }

  static String getShardId(int shardIndex) {
    return "shard-" + shardIndex;
  }

  static void waitUntil(String description, BooleanSupplier condition) {
    long deadlineNanos = System.nanoTime() + Duration.ofSeconds(30).toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds left to wait until " + description)
          .isPositive();
      Futures.sleep(Duration.ofMillis(2));
    }
  }

  WorkerContext getContext(String workerId) {
    return workers.get(workerId).engine.getContext();
  }

  Path getShardFile(String workerId, int shardIndex) {
    return directory.resolve(workerId + "-" + getShardId(shardIndex) + ".csv");
  }

  void startWorker(String workerId) {
    waitUntil(
        "the previous process has stopped",
        () ->
            network.listActiveMessages().stream()
                .noneMatch(message -> message.targetId().equals(workerId)));
    AtomicBoolean alive = new AtomicBoolean(true);
    EngineConfig config =
        new EngineConfig(
            workerId,
            2,
            resources.memoryBytes,
            directory.resolve(workerId),
            resources.cacheBytes,
            true,
            hashBits,
            routing,
            copyDelay);
    WorkerEngine engine =
        new WorkerEngine(
            config,
            network.createTransport(workerId, alive::get),
            DirectoryDataRoot.createUnconfined());
    RequestRouter router = new RequestRouter();
    engine.registerHandlers(router);
    workers.put(workerId, new Worker(engine, alive));
    network.addNode(workerId, router);
  }

  /** Disconnects a worker at once, and returns when its handlers no longer use its files. */
  void killWorker(String workerId) {
    Worker worker = workers.get(workerId);
    killCount.incrementAndGet();
    worker.alive.set(false);
    network.disconnect(workerId);
    waitUntil(
        "the handlers have stopped",
        () ->
            network.listActiveMessages().stream()
                .noneMatch(message -> message.targetId().equals(workerId)));
    worker.engine.close();
  }

  List<Path> listCacheFiles(String workerId) {
    return listFiles(directory.resolve(workerId).toFile()).toList();
  }

  /** Unlike {@link Files#walk}, tolerates the concurrent deletion of a file. */
  private static Stream<Path> listFiles(File root) {
    File[] children = root.listFiles();
    return children == null
        ? Stream.of(root.toPath()).filter(Files::isRegularFile)
        : Stream.of(children).flatMap(FaultyCluster::listFiles);
  }

  /**
   * Writes the rows at index {@code i} modulo the worker count to worker {@code i} and its
   * successors.
   */
  void writeShards(RandomTable table, int copyCount) throws IOException {
    ShardTexts texts =
        new ShardTexts(
            table.listColumns().stream().map(RandomTable::getColumnName).toList(),
            workerIds.size());
    for (int i = 0; i < table.rows().size(); i++) {
      texts.addRow(i % workerIds.size(), table.rows().get(i));
    }
    List<Path> files = texts.writeFiles(directory, StandardCharsets.UTF_8);
    for (int i = 0; i < files.size(); i++) {
      for (int copy = 0; copy < copyCount; copy++) {
        Files.copy(files.get(i), getShardFile(workerIds.get((i + copy) % workerIds.size()), i));
      }
    }
  }

  /**
   * Creates a snapshot of the written shards. Its {@code id} decides which worker leads the
   * encoding.
   */
  Snapshot createSnapshot(String id) {
    List<SnapshotDefinition.ManifestShard> shards = new ArrayList<>();
    for (int i = 0; i < workerIds.size(); i++) {
      List<ShardLocation> locations = new ArrayList<>();
      for (int copy = 0; copy < workerIds.size(); copy++) {
        String workerId = workerIds.get((i + copy) % workerIds.size());
        if (Files.exists(getShardFile(workerId, i))) {
          locations.add(new ShardLocation(workerId, getShardFile(workerId, i).toString()));
        }
      }
      shards.add(new SnapshotDefinition.ManifestShard(getShardId(i), locations));
    }
    return createSnapshot(id, shards);
  }

  Snapshot createSnapshot(String id, List<SnapshotDefinition.ManifestShard> shards) {
    Snapshot snapshot =
        SnapshotBuilder.build(
            getContext(DRIVER_ID).transport(),
            workerIds,
            createTag("snapshot-" + id, 1),
            SnapshotDefinition.ofManifest("table", shards, EngineScenario.CSV_OPTIONS));
    Snapshot renamed =
        new Snapshot(
            id,
            snapshot.name(),
            snapshot.schema(),
            snapshot.shards(),
            snapshot.source(),
            snapshot.columnShapes());
    // A baseline's witnesses are found again only under the earlier snapshot's codes.
    ShardAdoption.adoptShards(getContext(DRIVER_ID).transport(), workerIds, renamed);
    return renamed;
  }

  static JobTag createTag(String jobId, long epoch) {
    return new JobTag(jobId, epoch, "test", JobOptions.Priority.NORMAL);
  }

  /** Runs a job on all workers as reducers. */
  JobOutcome runJob(
      String driverId, JobTag tag, Snapshot snapshot, long timeoutMillis, SearchConfig config) {
    return runJob(driverId, tag, snapshot, timeoutMillis, -1, config);
  }

  JobOutcome runJob(
      String driverId,
      JobTag tag,
      Snapshot snapshot,
      long timeoutMillis,
      int maxLhs,
      SearchConfig config) {
    JobOptions options =
        new JobOptions(
            maxLhs,
            timeoutMillis,
            List.of(),
            List.of(),
            false,
            false,
            JobOptions.Priority.NORMAL,
            workerIds.size());
    return runJob(driverId, tag, snapshot, options, config);
  }

  JobOutcome runJob(
      String driverId, JobTag tag, Snapshot snapshot, JobOptions options, SearchConfig config) {
    JobSpecification specification =
        new JobSpecification(
            tag, snapshot, options, options.timeoutMillis(), resources.driverMemoryBytes);
    return DiscoveryJob.runJob(getContext(driverId), specification, createListener(), config);
  }

  /**
   * Returns a listener that lists dead workers as live, like a coordinator that has not noticed.
   */
  JobListener createListener() {
    return new JobListener() {
      @Override
      public List<WorkerCapacity> listLiveWorkers() {
        return workerIds.stream().map(id -> workers.get(id).engine.getCapacity()).toList();
      }

      @Override
      public long countLostWorkers() {
        return killCount.get();
      }

      @Override
      public void reportProgress(JobProgress update) {
        progress = update;
      }

      @Override
      public void reportInterimResult(JobOutcome outcome) {
        interimOutcomes.add(outcome);
      }
    };
  }

  /** Returns the highest level of the interim results that are not taken yet, or -1. */
  int getInterimLevel() {
    return interimOutcomes.stream()
        .mapToInt(outcome -> outcome.result().checkedLevel())
        .max()
        .orElse(-1);
  }

  /** Returns the interim results since the last call. */
  List<JobOutcome> takeInterimOutcomes() {
    List<JobOutcome> outcomes = new ArrayList<>();
    interimOutcomes.drainTo(outcomes);
    return outcomes;
  }

  String getPhase() {
    return progress instanceof JobProgress last ? last.phase() : "";
  }

  /** Returns whether the main pass has started beside a background pass, which has not ended. */
  boolean runsBackgroundPass() {
    return progress instanceof JobProgress last
        && last.steps().stream().anyMatch(step -> step.reason().endsWith("searched meanwhile"))
        && !last.statistics().counters().containsKey("background_passes")
        && !last.statistics().counters().containsKey("unfinished_background_passes");
  }

  int getCheckedLevel() {
    return progress instanceof JobProgress last ? last.checkedLevel() : -1;
  }

  int getFinishedPivotCount() {
    return progress instanceof JobProgress last ? last.finishedPivotCount() : 0;
  }

  long getCounter(String name) {
    return progress instanceof JobProgress last
        ? last.statistics().counters().getOrDefault(name, 0L)
        : 0;
  }

  boolean isHeldForFiles() {
    return progress instanceof JobProgress last && last.heldForFiles();
  }

  List<String> getUnreachableShards() {
    return progress instanceof JobProgress last ? last.unreachableShards() : List.of();
  }

  /**
   * Asserts that the finished jobs have left no handler, memory or file on a live worker, once the
   * snapshot is dropped. A worker that missed a finishing request may need its lease to expire.
   */
  void assertNothingLeaked(Snapshot snapshot) {
    for (String workerId : workerIds) {
      Worker worker = workers.get(workerId);
      if (worker.alive.get()) {
        waitUntil("no request is active", () -> network.listActiveMessages().isEmpty());
        var _ =
            network.deliverMessage(
                new Message(workerId, workerId, new DropSnapshot(snapshot.id())));
        // Closing releases the staged and the encoded shards, but no state of a job.
        worker.engine.close();
        WorkerContext context = worker.engine.getContext();
        waitUntil(
            workerId + " has no reserved memory and no file",
            () -> {
              if (network.listDroppedMessages().stream()
                  .anyMatch(message -> isFinishRequest(message, workerId))) {
                context.jobs().expireJobs(Duration.ZERO);
                // On a cluster, the reply to a heartbeat names the finished jobs.
                worker
                    .engine
                    .getCheckpoints()
                    .listJobIds()
                    .forEach(worker.engine.getCheckpoints()::removeLog);
                reclaimMemory(workerId);
              }
              // A replica's background copy can end after the first drop.
              var _ =
                  network.deliverMessage(
                      new Message(workerId, workerId, new DropSnapshot(snapshot.id())));
              return context.memory().getReservedBytes() == 0 && listCacheFiles(workerId).isEmpty();
            });
      }
    }
  }

  void removeCheckpoints(String jobId) {
    workers.values().forEach(worker -> worker.engine.getCheckpoints().removeLog(jobId));
  }

  /** Makes a worker release all memory that it would give up to another job. */
  void reclaimMemory(String workerId) {
    MemoryPool memory = getContext(workerId).memory();
    try {
      memory.reserve(memory.getCapacityBytes());
      memory.release(memory.getCapacityBytes());
    } catch (KeymineException e) {
      assertThat(e.getCode()).isEqualTo(ErrorCode.MEMORY_EXHAUSTED);
    }
  }

  @Override
  public void close() {
    network.restoreLinks();
    workers.values().forEach(worker -> worker.engine.close());
  }

  private static boolean isFinishRequest(Message message, String workerId) {
    return message.targetId().equals(workerId)
        && (message.request() instanceof FinishJob
            || message.request() instanceof EncodingProtocol.FinishRun);
  }
}
