package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.LinkTable;
import dev.keymine.engine.cluster.SplitPlacement;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.SplitIds;
import dev.keymine.engine.encoding.copy.CopyPlanner;
import dev.keymine.engine.encoding.copy.SenderSpeeds;
import dev.keymine.engine.encoding.copy.SplitInventory;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopiedEncoding;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.CopySegment;
import dev.keymine.engine.job.ReleaseReport;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps each segment of a long job's table on three workers, and moves the rows of slow and
 * draining senders to those copies. Of a short job, it copies only the rows of draining workers.
 * Each round starts from what the workers have, so a new driver needs no state.
 */
final class SegmentCopier {
  /** Between rounds while neither the workers nor the copies change. */
  private static final Duration MAX_ROUND_INTERVAL = Duration.ofSeconds(5);

  private static final Duration MIN_ROUND_INTERVAL = Duration.ofMillis(20);
  private static final Duration MEMBERSHIP_POLL_INTERVAL = Duration.ofMillis(100);

  /** A round that follows the end of a copy comes this many times sooner. */
  private static final int PROGRESS_SPEEDUP = 10;

  private static final int MAX_BACKOFF_EXPONENT = 6;

  /** Fewer sources have no median that shows which of them is slow. */
  private static final int MIN_COMPARED_SOURCE_COUNT = 3;

  private record RouteBackoff(int count, long retryNanos) {}

  private final JobContext job;
  private final WorkerRegistry workers;
  private final Transport transport;
  private final SplitPlacement placement;
  private final TableCopies copies;
  private final LinkProber links;
  private final long roundIntervalNanos;
  private final Map<CopyPlanner.Route, RouteBackoff> backoffs = new ConcurrentHashMap<>();
  private final Map<String, Long> reportedCounts = new HashMap<>();
  private Set<String> slowIds = Set.of();

  /** By source, the sum of the urgent copies that {@link #recordSpeeds} has not taken. */
  private final Map<String, SenderSpeeds.Measurement> copyTimes = new ConcurrentHashMap<>();

  /** The workers that may receive copies, as of the latest round. */
  private volatile Set<String> targetIds = Set.of();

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
    roundIntervalNanos = computeRoundIntervalNanos(job);
    links = new LinkProber(job, workers, transport);
  }

  static long computeRoundIntervalNanos(JobContext job) {
    return Math.clamp(
        job.engineConfig.copyDelay().toNanos() / 2,
        MIN_ROUND_INTERVAL.toNanos(),
        MAX_ROUND_INTERVAL.toNanos());
  }

  /** Runs until the thread is interrupted, which also cancels the copies in progress. */
  void runRounds() throws InterruptedException {
    try (ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      try {
        followChanges(new CopyQueue(executor, this::copySegment));
      } finally {
        executor.shutdownNow();
      }
    }
  }

  /**
   * Runs a round at once when the workers or the slow ones change, and otherwise at an interval.
   */
  private void followChanges(CopyQueue queue) throws InterruptedException {
    List<WorkerCapacity> knownWorkers = List.of();
    Set<String> knownSlowIds = Set.of();
    Set<String> knownAvoidedIds = Set.of();
    ReleaseReport report = ReleaseReport.IGNORED;
    long knownEndedCount = 0;
    long roundEndNanos = System.nanoTime();
    while (true) {
      List<WorkerCapacity> reachable = workers.listReachableWorkers();
      long endedCount = queue.getEndedCount();
      long intervalNanos =
          roundIntervalNanos / (endedCount == knownEndedCount ? 1 : PROGRESS_SPEEDUP);
      boolean isLongJob = copies.isLongJob();
      Set<String> avoidedIds = workers.refreshAvoidedIds();
      if (!isLongJob && avoidedIds.isEmpty()) {
        knownWorkers = List.of();
      } else if (!reachable.equals(knownWorkers)
          || !avoidedIds.equals(knownAvoidedIds)
          || report.isOutdated()
          || !placement.speeds.listSlowIds().equals(knownSlowIds)
          || System.nanoTime() - roundEndNanos >= intervalNanos) {
        knownWorkers = reachable;
        knownAvoidedIds = avoidedIds;
        knownSlowIds = placement.speeds.listSlowIds();
        knownEndedCount = endedCount;
        report = job.listener.startReleaseReport();
        try {
          runRound(queue, isLongJob, report);
        } catch (KeymineException e) {
          job.log.logDetail(() -> "cannot list the copies: " + e.getMessage());
        } catch (RuntimeException | OutOfMemoryError e) {
          // Without further rounds, no lost copy would be replaced.
          job.log.logMessage("cannot plan the copies: " + e);
        }
        roundEndNanos = System.nanoTime();
      }
      Thread.sleep(
          Duration.ofNanos(Math.min(roundIntervalNanos, MEMBERSHIP_POLL_INTERVAL.toNanos())));
    }
  }

  private void runRound(CopyQueue queue, boolean isLongJob, ReleaseReport report) {
    // The inventory may lack the copies that end while it is collected.
    List<CopyPlanner.Copy> pendingCopies = queue.listPendingCopies();
    recordSpeeds(pendingCopies);
    TableCopies.Location basis = copies.getLocation();
    workers.pingUnresponsiveWorkers();
    SplitInventory inventory = copies.collectInventory(basis.encoding().id());
    placement.rebalanceSenders(basis.placementVersion(), inventory);
    targetIds = inventory.getStayingIds();
    Set<String> replaceableIds = inventory.listReplaceableIds();
    report.releaseWorkers(replaceableIds, inventory.listSubstituteIds(replaceableIds));
    reportRedundancy(inventory);
    reportSlowWorkers(inventory);
    CopyPlanner planner =
        new CopyPlanner(
            inventory,
            pendingCopies.stream().filter(this::isFeasible).toList(),
            Stream.concat(
                    backoffs.keySet().stream(),
                    workers.links.listCutLinks().stream()
                        .map(link -> new CopyPlanner.Route(link.holderId(), link.readerId())))
                .filter(route -> !isUsable(route))
                .collect(Collectors.toSet()),
            placement.speeds::getSpeed);
    List<CopyPlanner.Copy> planned =
        new ArrayList<>(isLongJob ? planner.planCopies() : planner.planHandover());
    // In the planned order, many sources would send to the same target at once.
    Collections.shuffle(planned);
    planned.forEach(queue::addCopy);
  }

  /**
   * The first copies show a slow worker before any scan of the search ends, which spares it the
   * third ones. They count as one scan once each source has finished some.
   */
  private void recordSpeeds(List<CopyPlanner.Copy> pendingCopies) {
    if (pendingCopies.stream()
        .allMatch(copy -> !copy.urgent() || copyTimes.containsKey(copy.route().sourceId()))) {
      List<SenderSpeeds.Measurement> sources =
          List.copyOf(copyTimes.keySet()).stream().map(copyTimes::remove).toList();
      if (sources.size() >= MIN_COMPARED_SOURCE_COUNT) {
        placement.speeds.recordScan(sources);
      }
    }
  }

  private void reportRedundancy(SplitInventory inventory) {
    long redundantCount = inventory.countRedundantRows(1);
    long doublyRedundantCount = inventory.countRedundantRows(2);
    boolean redundancyChanged = setCounter("redundant_rows", redundantCount);
    if (setCounter("doubly_redundant_rows", doublyRedundantCount) || redundancyChanged) {
      job.log.logMessage(
          "has two copies of %d and three of %d of %d rows"
              .formatted(redundantCount, doublyRedundantCount, job.rowCount));
    }
    job.statistics.reportProgress();
  }

  /** Returns whether the counter has changed. */
  private boolean setCounter(String name, long count) {
    long change = count - reportedCounts.getOrDefault(name, 0L);
    if (change != 0) {
      job.statistics.addCount(name, change);
      reportedCounts.put(name, count);
    }
    return change != 0;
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
    if (!rowCounts.keySet().equals(slowIds)) {
      job.log.logMessage("has slow senders with these row counts: " + rowCounts);
      slowIds = rowCounts.keySet();
    }
  }

  private boolean isUsable(CopyPlanner.Route route) {
    RouteBackoff backoff = backoffs.get(route);
    return (backoff == null || System.nanoTime() - backoff.retryNanos >= 0)
        && !workers.links.isCut(new LinkTable.Link(route.targetId(), route.sourceId()));
  }

  private boolean isFeasible(CopyPlanner.Copy copy) {
    return isUsable(copy.route())
        && targetIds.contains(copy.route().targetId())
        && !workers.isUnresponsive(copy.route().sourceId());
  }

  private void copySegment(CopyPlanner.Copy copy) {
    if (!isFeasible(copy)) {
      return;
    }
    CopyPlanner.Route route = copy.route();
    Encoding encoding = copies.getLocation().encoding();
    int segmentId = placement.layout.getSegmentId(copy.position());
    long startNanos = job.config.nanoClock().getAsLong();
    try {
      // The driver's client would blame the target for a source that does not answer.
      awaitCopy(
          route,
          transport.send(
              route.targetId(),
              new CopySegment(
                  new CopiedEncoding(encoding.id(), encoding.columns()),
                  segmentId,
                  job.snapshot.shards().get(SplitIds.getShardIndex(segmentId)).rowCount(),
                  route.sourceId(),
                  copy.urgent())));
      job.statistics.addCount("copied_segments", 1);
      if (copy.urgent()) {
        copyTimes.merge(
            route.sourceId(),
            new SenderSpeeds.Measurement(
                route.sourceId(),
                placement.layout.countRowsAt(copy.position()),
                job.config.nanoClock().getAsLong() - startNanos),
            SenderSpeeds.Measurement::addMeasurement);
      }
    } catch (KeymineException e) {
      if (!Thread.currentThread().isInterrupted()) {
        recordFailure(route, e);
      }
    }
  }

  /**
   * Gives up a copy on a link that is cut. The transport takes up to 20 s to notice that, which a
   * leaving source does not have, so the link of its overdue copy is probed.
   */
  private void awaitCopy(CopyPlanner.Route route, CompletableFuture<?> reply) {
    LinkTable.Link link = new LinkTable.Link(route.targetId(), route.sourceId());
    long probeNanos = System.nanoTime() + LinkProber.HANDOVER_TIMEOUT.toNanos();
    boolean isProbed = false;
    try {
      while (!Futures.awaitCompletion(reply, MEMBERSHIP_POLL_INTERVAL)) {
        if (workers.links.isCut(link)) {
          throw new KeymineException(ErrorCode.UNAVAILABLE, "The link is cut");
        }
        if (!isProbed && System.nanoTime() - probeNanos >= 0 && isDraining(route.sourceId())) {
          isProbed = true;
          links.probeForHandover(link);
        }
      }
      var _ = Futures.await(reply);
    } finally {
      reply.cancel(true);
    }
  }

  /** Unlike the registry, this takes no isolated worker for draining. */
  private boolean isDraining(String workerId) {
    return job.listener.listLiveWorkers().stream()
        .anyMatch(worker -> worker.draining() && worker.workerId().equals(workerId));
  }

  private void recordFailure(CopyPlanner.Route route, KeymineException failure) {
    int count = backoffs.getOrDefault(route, new RouteBackoff(0, 0)).count + 1;
    long delayNanos = roundIntervalNanos << Math.min(count - 1, MAX_BACKOFF_EXPONENT);
    backoffs.put(route, new RouteBackoff(count, System.nanoTime() + delayNanos));
    job.statistics.addCount("failed_segment_copies", 1);
    if (count == 1) {
      job.log.logMessage(
          "cannot copy from %s to %s: %s"
              .formatted(route.sourceId(), route.targetId(), failure.getMessage()));
    }
  }
}
