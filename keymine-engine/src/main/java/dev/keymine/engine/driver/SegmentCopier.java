package dev.keymine.engine.driver;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.SplitPlacement;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.copy.CopyPlanner;
import dev.keymine.engine.encoding.copy.SplitInventory;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopiedEncoding;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopySegment;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.Shard;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;

/**
 * Keeps a copy of each segment of a long job's table on a second worker, and moves the rows of slow
 * senders to those copies. Each round starts from what the workers have, so a new driver needs no
 * state.
 */
final class SegmentCopier {
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofSeconds(5);
  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(20);

  /** With two, a source packs one chunk while a target writes another. */
  private static final int COPIES_PER_SOURCE = 2;

  private static final int MAX_BACKOFF_EXPONENT = 6;

  private record RouteBackoff(int count, long retryRoundIndex) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final Transport transport;
  private final SplitPlacement placement;
  private final TableCopies copies;

  private final Set<String> busySourceIds = ConcurrentHashMap.newKeySet();
  private final Map<CopyPlanner.Route, RouteBackoff> backoffs = new ConcurrentHashMap<>();
  private final AtomicLong roundIndex = new AtomicLong();
  private long redundantRowCount;
  private Map<String, Long> slowRowCounts = Map.of();

  SegmentCopier(
      JobContext job,
      WorkerRegistry workers,
      Transport transport,
      SplitPlacement placement,
      TableCopies copies) {
    this.job = job;
    this.workers = workers;
    this.transport = transport;
    this.placement = placement;
    this.copies = copies;
  }

  /** Runs until the thread is interrupted, which also cancels the copies in progress. */
  void runRounds() throws InterruptedException {
    long intervalMillis =
        Math.clamp(
            job.engineConfig.copyDelay().toMillis() / 4,
            MIN_ROUND_INTERVAL.toMillis(),
            MAX_ROUND_INTERVAL.toMillis());
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        while (true) {
          try {
            runRound(executor);
          } catch (KeymineException e) {
            job.log.logDetail(() -> "cannot list the copies: " + e.getMessage());
          }
          roundIndex.incrementAndGet();
          Thread.sleep(intervalMillis);
        }
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private void runRound(ExecutorService executor) {
    // The inventory may lack what these sources finish while it is collected.
    Set<String> busyIds = Set.copyOf(busySourceIds);
    TableCopies.Location basis = copies.getLocation();
    CopiedEncoding encoding = new CopiedEncoding(basis.encoding().id(), basis.encoding().columns());
    workers.pingUnresponsiveWorkers();
    SplitInventory inventory = copies.collectInventory(encoding.id());
    placement.rebalanceSenders(basis.placementVersion(), inventory);
    reportRedundancy(inventory.countRedundantRows());
    reportSlowWorkers(inventory);
    new CopyPlanner(inventory)
        .planCopies(this::isUsable, createPreference()).stream()
            .collect(Collectors.groupingBy(copy -> copy.route().sourceId()))
            .forEach((sourceId, planned) -> {
              if (!busyIds.contains(sourceId)) {
                busySourceIds.add(sourceId);
                executor.execute(() -> copyFromSource(sourceId, encoding, planned));
              }
            });
  }

  private void reportRedundancy(long rowCount) {
    if (rowCount != redundantRowCount) {
      job.log.logMessage("has redundant copies of %d of %d rows".formatted(rowCount, job.rowCount));
      job.statistics.addCount("redundant_rows", rowCount - redundantRowCount);
      redundantRowCount = rowCount;
    }
    job.statistics.reportProgress();
  }

  private void reportSlowWorkers(SplitInventory inventory) {
    Map<String, int[]> splitIdsByWorker = placement.getSplitsByWorker();
    Map<String, Long> rowCounts =
        inventory.getWorkerIds().stream()
            .filter(id -> placement.speeds.getSpeed(id) < 1)
            .collect(
                Collectors.toMap(
                    id -> id,
                    id -> placement.countRows(splitIdsByWorker.getOrDefault(id, new int[0]))));
    if (!rowCounts.equals(slowRowCounts)) {
      job.log.logMessage("has slow senders with these row counts: " + rowCounts);
      slowRowCounts = rowCounts;
    }
  }

  private boolean isUsable(CopyPlanner.Route route) {
    RouteBackoff backoff = backoffs.get(route);
    return backoff == null || backoff.retryRoundIndex <= roundIndex.get();
  }

  /** Prefers another machine, and then a target that is neither draining nor slow. */
  private Comparator<CopyPlanner.Route> createPreference() {
    Set<String> preferredIds =
        WorkerCapacity.excludeDraining(workers.listReachableWorkers()).stream()
            .map(WorkerCapacity::workerId)
            .filter(id -> placement.speeds.getSpeed(id) >= 1)
            .collect(Collectors.toSet());
    return Comparator.comparing((CopyPlanner.Route route) ->
            job.listener.getHost(route.sourceId()).equals(job.listener.getHost(route.targetId())))
        .thenComparing(route -> !preferredIds.contains(route.targetId()));
  }

  private void copyFromSource(
      String sourceId, CopiedEncoding encoding, List<CopyPlanner.Copy> planned) {
    // In the planned order, many sources would send to the same target at once.
    List<CopyPlanner.Copy> shuffled = new ArrayList<>(planned);
    Collections.shuffle(shuffled);
    try {
      Futures.runForEach(shuffled, COPIES_PER_SOURCE, copy -> copySegment(encoding, copy));
    } catch (KeymineException e) {
      job.log.logDetail(() -> "copies from " + sourceId + " ended with " + e.getCode());
    } finally {
      busySourceIds.remove(sourceId);
    }
  }

  private void copySegment(CopiedEncoding encoding, CopyPlanner.Copy copy) {
    CopyPlanner.Route route = copy.route();
    if (!isUsable(route)) {
      return;
    }
    Shard shard = job.snapshot.shards().get(SplitIds.getShardIndex(copy.segmentId()));
    try {
      // The driver's client would blame the target for a source that does not answer.
      transport.call(
          route.targetId(),
          new CopySegment(encoding, copy.segmentId(), shard.rowCount(), route.sourceId()));
      job.statistics.addCount("copied_segments", 1);
    } catch (KeymineException e) {
      if (Thread.currentThread().isInterrupted()) {
        throw e;
      }
      int count = backoffs.getOrDefault(route, new RouteBackoff(0, 0)).count + 1;
      backoffs.put(
          route,
          new RouteBackoff(
              count, roundIndex.get() + (1L << Math.min(count, MAX_BACKOFF_EXPONENT))));
      job.statistics.addCount("failed_segment_copies", 1);
      if (count == 1) {
        job.log.logMessage(
            "cannot copy from %s to %s: %s"
                .formatted(route.sourceId(), route.targetId(), e.getMessage()));
      }
    }
  }
}
