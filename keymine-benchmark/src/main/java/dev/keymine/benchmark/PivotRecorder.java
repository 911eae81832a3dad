package dev.keymine.benchmark;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.api.JobOptions;
import dev.keymine.common.Compute;
import dev.keymine.common.ComputePool;
import dev.keymine.common.SequentialCompute;
import dev.keymine.engine.LocalEngine;
import dev.keymine.engine.WorkerEngine;
import dev.keymine.engine.driver.SearchConfig;
import dev.keymine.engine.job.JobOutcome;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.search.region.worker.RegionOperators;
import dev.keymine.engine.shuffle.protocol.LoadTask;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.kernel.region.RoundTask;
import dev.keymine.kernel.region.ScalarKernel;
import dev.keymine.lattice.PackedSets;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.InputOptions;
import dev.keymine.storage.spi.Snapshot;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * Runs a job on several workers in this process, and keeps what the reducers search for some of its
 * pivots.
 */
final class PivotRecorder {
  /**
   * The shares of the heap for all memory pools, and for the driver. The rest holds the recordings.
   */
  private static final double WORKER_HEAP_SHARE = 0.4;

  private static final double DRIVER_HEAP_SHARE = 0.15;

  private final Options options;
  private final long memoryBytes;
  private final Map<String, WorkerContext> contexts = new ConcurrentHashMap<>();

  /** The stages and the tasks that have the conflicting rows of narrow shuffles, and no pivot. */
  private final Set<Long> conflictLeaseIds = ConcurrentHashMap.newKeySet();

  /** By table index, in the order of their first replies. */
  @GuardedBy("this")
  private final Map<Integer, Pivot> pivots = new LinkedHashMap<>();

  /**
   * What to run and record.
   *
   * @param pivotNames empty for all pivots
   * @param fraction of the partitions of each pivot
   */
  record Options(
      List<String> patterns,
      List<String> pivotNames,
      double fraction,
      int workerCount,
      boolean nullsDistinct) {
    Options {
      if (!(fraction > 0 && fraction <= 1) || workerCount < 2) {
        throw new IllegalArgumentException(
            "Expected 0 < fraction <= 1 and workerCount >= 2, but got fraction=%s and workerCount=%d"
                .formatted(fraction, workerCount));
      }
    }
  }

  record Result(JobOutcome outcome, List<Recording> recordings) {}

  private static final class Pivot {
    final Map<Long, RecordedRound> roundsByFeed = new TreeMap<>();
    long rowCount;
    long workCount;

    /** A partition is kept whenever this reaches 1. Its start rounds to the nearest count. */
    double credit = 0.5;
  }

  private PivotRecorder(Options options) {
    this.options = options;
    memoryBytes =
        (long) (Runtime.getRuntime().maxMemory() * WORKER_HEAP_SHARE / options.workerCount());
  }

  static Result recordJob(Options options, Path scratchDirectory) {
    return new PivotRecorder(options).runJob(scratchDirectory);
  }

  private Result runJob(Path scratchDirectory) {
    int threadCount =
        Math.ceilDiv(Runtime.getRuntime().availableProcessors(), options.workerCount());
    List<EngineConfig> configs =
        IntStream.range(0, options.workerCount())
            .mapToObj(i ->
                new EngineConfig(
                    "worker-" + i,
                    threadCount,
                    memoryBytes,
                    scratchDirectory.resolve("worker-" + i),
                    Long.MAX_VALUE,
                    false,
                    Long.SIZE))
            .toList();
    Set<Integer> pivotIndexes = ConcurrentHashMap.newKeySet();
    try (LocalEngine engine =
        new LocalEngine(
            configs,
            (long) (Runtime.getRuntime().maxMemory() * DRIVER_HEAP_SHARE),
            (_, network) -> observeRequests(network, pivotIndexes))) {
      for (WorkerEngine worker : engine.getWorkers()) {
        contexts.put(worker.getCapacity().workerId(), worker.getContext());
      }
      Snapshot snapshot = engine.createSnapshot("table", options.patterns(), InputOptions.DEFAULT);
      List<String> names = snapshot.schema().listNames();
      IntStream.of(
              JobOptions.findColumns(
                  snapshot.schema(), options.pivotNames().isEmpty() ? names : options.pivotNames()))
          .forEach(pivotIndexes::add);
      JobOutcome outcome =
          engine.runJob(
              snapshot,
              new JobOptions(
                  -1,
                  0,
                  List.of(),
                  List.of(),
                  false,
                  options.nullsDistinct(),
                  JobOptions.Priority.NORMAL,
                  options.workerCount()),
              _ -> {},
              SearchConfig.builder()
                  // A backup would search the same rows again.
                  .setStragglerMargin(Duration.ofDays(1))
                  .build());
      return new Result(outcome, createRecordings(names));
    }
  }

  private Transport observeRequests(Transport network, Set<Integer> pivotIndexes) {
    return new Transport() {
      @Override
      public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
        if (request instanceof PackRows rows
            && rows.streams().stream().anyMatch(stream -> stream.conflicts() != null)) {
          conflictLeaseIds.add(rows.stageId());
        }
        if (request instanceof LoadTask load && conflictLeaseIds.contains(load.stageId())) {
          conflictLeaseIds.add(load.taskId());
        }
        CompletableFuture<R> reply = network.send(nodeId, request);
        if (!(request instanceof ValidateRows round)
            || conflictLeaseIds.contains(round.input().taskId())) {
          return reply;
        }
        // The driver releases the task only after it has this reply.
        return reply.thenApply(result -> {
          WorkerContext context = Objects.requireNonNull(contexts.get(nodeId));
          RoundTask task = RegionOperators.readTask(context, round);
          if (pivotIndexes.contains(findPivotIndex(task))) {
            addRound(context, task, round, (ValidateRows.Reply) result);
          }
          return result;
        });
      }
    };
  }

  /** Returns the table index of the pivot, or -1 for a round outside the search of all levels. */
  private int findPivotIndex(RoundTask task) {
    if (task.region().isLimited() || task.route().isEmpty()) {
      return -1;
    }
    // The route of a heavy value adds only lower bits to its pivot.
    return task.layout()
        .columnIndexes()[task.sentColumns().retainBelow(task.route().findHighestBit()).size()];
  }

  private synchronized void addRound(
      WorkerContext context, RoundTask task, ValidateRows request, ValidateRows.Reply result) {
    Compute compute = new SequentialCompute();
    long[][] partitions =
        ShuffleOperators.getTaskRecords(context, request.tag(), request.input().taskId())
            .getDeduplicatedPartitions(
                request.input(),
                request.recordCount(),
                request.finished().length,
                context.getCompute(request.tag()));
    Pivot pivot = pivots.computeIfAbsent(findPivotIndex(task), _ -> new Pivot());
    pivot.workCount += result.workCount();
    List<long[]> kept = new ArrayList<>();
    for (int i = 0; i < partitions.length; i++) {
      if (result.finished()[i] && !request.finished()[i]) {
        pivot.rowCount += RecordedRound.countRows(task, partitions[i]);
        pivot.credit += options.fraction();
        if (pivot.credit >= 1) {
          pivot.credit--;
          kept.add(partitions[i]);
        }
      }
    }
    if (!kept.isEmpty()) {
      int wordCount = task.agreeSets().length;
      // The tasks of a feed share their sets and plans, and so are replayed as one round.
      RecordedRound earlier = pivot.roundsByFeed.get(request.position().feedId());
      kept.addAll(0, earlier == null ? List.of() : List.of(earlier.partitions()));
      pivot.roundsByFeed.put(
          request.position().feedId(),
          new RecordedRound(
              task.withAgreeSets(new long[wordCount][0]),
              earlier == null
                  ? PackedSets.packSets(task.agreeSets(), compute)
                  : earlier.knownSets(),
              kept.toArray(long[][]::new),
              new PackedSets(wordCount, List.of())));
    }
  }

  /**
   * Searches the kept partitions again, since a reply of the job also has the sets of the others.
   */
  private synchronized List<Recording> createRecordings(List<String> columnNames) {
    KernelSelector kernels = new KernelSelector(new ScalarKernel());
    List<Recording> recordings = new ArrayList<>();
    try (ComputePool pool = new ComputePool(Runtime.getRuntime().availableProcessors())) {
      Compute compute = pool.getShare("recorder", 1, false);
      pivots.forEach((columnIndex, pivot) ->
          recordings.add(
              new Recording(
                  columnNames.get(columnIndex),
                  memoryBytes,
                  pivot.rowCount,
                  pivot.workCount,
                  pivot.roundsByFeed.values().parallelStream()
                      .map(round ->
                          new RecordedRound(
                              round.task(),
                              round.knownSets(),
                              round.partitions(),
                              RoundReplay.create(round, memoryBytes, compute)
                                  .searchPartitions(kernels, compute)
                                  .agreeSets()))
                      .toList())));
    }
    return recordings;
  }
}
