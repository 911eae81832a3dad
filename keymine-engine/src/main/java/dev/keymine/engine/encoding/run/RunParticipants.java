package dev.keymine.engine.encoding.run;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.PeriodicTask;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.protocol.ColumnPlan;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ActivateRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.GetRunStatus;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenedRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.Relayable;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReservationStatus;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReserveColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RunStatus;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.SavedDictionary;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.StepResult;
import dev.keymine.engine.encoding.staging.ColumnBudget;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.RenewLease;
import dev.keymine.rpc.RelayRouter;
import dev.keymine.rpc.Request;
import dev.keymine.storage.spi.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The workers of one encoding run, as its controller sees them. Until the run is finished it renews
 * their leases, and interrupts the thread that created it if one of them fails. A failure that
 * names a peer would recur in any run with that worker.
 */
final class RunParticipants {

  /** A run below this fraction of a worker's column limit saves the round trip to reserve it. */
  private static final int UNRESERVED_COLUMN_DIVISOR = 16;

  /** Exceeds the minute after which the encoded columns of a finished job can be evicted. */
  private static final Duration EVICTION_TIMEOUT = Duration.ofSeconds(70);

  private static final Duration RESERVATION_RETRY_INTERVAL = Duration.ofMillis(200);

  /** A run that has waited this long claims its columns, so that smaller runs cannot starve it. */
  private static final Duration CLAIM_DELAY = Duration.ofSeconds(10);

  private final RelayRouter router;
  private final JobTag tag;
  private final List<String> ownerIds;
  private final Set<String> holderIds;

  /** The dictionary owners and the shards' holders. */
  private final List<String> workerIds;

  private final Map<String, OpenedRun> openedRuns = new ConcurrentHashMap<>();
  private final Set<String> replaceableIds = ConcurrentHashMap.newKeySet();
  private final Thread runThread = Thread.currentThread();
  private @Nullable PeriodicTask renewal;
  private volatile @Nullable KeymineException renewalFailure;

  RunParticipants(RelayRouter router, JobTag tag, List<String> ownerIds, List<String> holderIds) {
    this.router = router;
    this.tag = tag;
    this.ownerIds = ownerIds;
    this.holderIds = Set.copyOf(holderIds);
    workerIds = Stream.concat(ownerIds.stream(), holderIds.stream()).distinct().toList();
  }

  /** Creates the run's state on every worker, and returns what each owner has saved. */
  List<List<SavedDictionary>> openRun(Snapshot snapshot) {
    OpenRun request =
        new OpenRun(
            tag,
            snapshot.id(),
            snapshot.countRows(),
            ownerIds,
            workerIds.size(),
            router.getRelayIds(),
            snapshot.shards().size() > 1);
    runForWorkers(workerId -> {
      try {
        openedRuns.put(workerId, router.callOnAnyRoute(workerId, request));
      } catch (KeymineException e) {
        // The next inventory finds a lost holder, but it does not ask the other workers.
        throw holderIds.contains(workerId) ? e : e.attributeToPeer(workerId);
      }
    });
    renewal =
        new PeriodicTask(
            RenewLease.INTERVAL,
            this::checkWorkers,
            failure -> {
              renewalFailure = failure;
              runThread.interrupt();
            });
    return ownerIds.stream().map(id -> getOpenedRun(id).dictionaries()).toList();
  }

  /** Ends the run if the disk of {@code workerId} becomes degraded, so that the next avoids it. */
  void markReplaceable(String workerId) {
    replaceableIds.add(workerId);
  }

  /** Returns the index of an owner, or -1 for another worker. */
  int findOwnerIndex(String workerId) {
    return ownerIds.indexOf(workerId);
  }

  long getMaxColumnCount(String workerId) {
    return getOpenedRun(workerId).maxColumnCount();
  }

  /**
   * Waits until each worker has room for its columns. Otherwise concurrent runs would each stage a
   * part, and all fail. A waiting run holds no reservation, so it blocks no run that fits until
   * {@link #CLAIM_DELAY} has passed. Throws {@code MEMORY_EXHAUSTED} if encoded columns in use
   * leave no room for {@link #EVICTION_TIMEOUT}.
   */
  void reserveColumns(Map<String, Long> columnCountsByWorker, Set<ColumnVersion> reusedVersions) {
    // All runs use the same order, so that one of two competing runs succeeds.
    Map<String, Long> columnCounts = new TreeMap<>(columnCountsByWorker);
    columnCounts
        .entrySet()
        .removeIf(entry ->
            entry.getValue() <= getMaxColumnCount(entry.getKey()) / UNRESERVED_COLUMN_DIVISOR);
    if (columnCounts.isEmpty()) {
      return;
    }
    // Protects reusedVersions from the evictions of this reservation, and of others while it waits.
    activateOthers(Set.of(), reusedVersions);
    long startNanos = System.nanoTime();
    long claimNanos = startNanos + CLAIM_DELAY.toNanos();
    long claimTimeMillis = System.currentTimeMillis();
    while (true) {
      ReservationFailure failure =
          tryReserveColumns(
              columnCounts,
              System.nanoTime() - claimNanos < 0 ? ReserveColumns.NO_CLAIM : claimTimeMillis);
      if (failure == null) {
        return;
      }
      if (failure.status() == ReservationStatus.BLOCKED_BY_RUNS) {
        startNanos = System.nanoTime();
      } else if (System.nanoTime() - startNanos > EVICTION_TIMEOUT.toNanos()) {
        throw ColumnBudget.createFailure(failure.workerId(), getMaxColumnCount(failure.workerId()));
      }
      Futures.sleep(RESERVATION_RETRY_INTERVAL);
    }
  }

  private record ReservationFailure(String workerId, ReservationStatus status) {}

  /** Reserves on all workers of {@code columnCounts} and returns null, or reserves on none. */
  private @Nullable ReservationFailure tryReserveColumns(
      Map<String, Long> columnCounts, long claimTimeMillis) {
    List<String> reservedIds = new ArrayList<>();
    for (Map.Entry<String, Long> entry : columnCounts.entrySet()) {
      ReserveColumns request =
          new ReserveColumns(tag, Math.toIntExact(entry.getValue()), claimTimeMillis);
      ReservationStatus status = router.call(entry.getKey(), request).status();
      if (status != ReservationStatus.RESERVED) {
        Futures.runForEach(
            reservedIds,
            EncodingInventory.CALL_CONCURRENCY,
            workerId -> router.call(workerId, new ReserveColumns(tag, 0, claimTimeMillis)));
        return new ReservationFailure(entry.getKey(), status);
      }
      reservedIds.add(entry.getKey());
    }
    return null;
  }

  ActivateRun createActivation(String workerId, Set<ColumnVersion> reusedVersions) {
    return new ActivateRun(tag, getOpenedRun(workerId).stateId(), reusedVersions);
  }

  /** Activates the workers other than {@code activeIds}. */
  void activateOthers(Set<String> activeIds, Set<ColumnVersion> reusedVersions) {
    Futures.runForEach(
        workerIds.stream().filter(id -> !activeIds.contains(id)).toList(),
        EncodingInventory.CALL_CONCURRENCY,
        workerId -> router.call(workerId, createActivation(workerId, reusedVersions)));
  }

  boolean isOpen() {
    return openedRuns.size() == workerIds.size();
  }

  /** Runs a step on a holder, and returns the columns that it has stored. */
  <Q extends Request<StepResult> & Relayable> List<EncodedColumn> runStep(
      String workerId, Q request) {
    try {
      return router.call(workerId, request).columns();
    } catch (KeymineException e) {
      if (e.getFailure().peerId() != null) {
        // The worker has no route to an owner. This fails if the owner is at fault.
        checkWorkers();
      }
      throw e;
    }
  }

  void closeDictionaries(List<ColumnPlan.PassPlan> plans) {
    Map<String, List<ColumnPlan.PassPlan>> plansByOwner = new HashMap<>();
    for (ColumnPlan.PassPlan plan : plans) {
      for (long ownerIndex : Arrays.stream(plan.ownerIndexes().unpack()).distinct().toArray()) {
        plansByOwner
            .computeIfAbsent(ownerIds.get((int) ownerIndex), _ -> new ArrayList<>())
            .add(plan);
      }
    }
    Futures.runForEach(
        List.copyOf(plansByOwner.entrySet()),
        EncodingInventory.CALL_CONCURRENCY,
        entry -> router.call(entry.getKey(), new CloseDictionaries(tag, entry.getValue())));
  }

  /**
   * Returns the failure of a lease renewal if that interrupted the run, or else {@code failure}.
   */
  KeymineException findCause(KeymineException failure) {
    return Objects.requireNonNullElse(renewalFailure, failure);
  }

  /**
   * Releases the state and the staged shards of a complete run, since the search needs their
   * memory. Returns the bytes that each worker has received.
   */
  Map<String, Long> finishRun(String encodingId) {
    stopRenewal();
    Map<String, Long> receivedBytes = new ConcurrentHashMap<>();
    runForWorkers(workerId -> {
      RunStatus status = tryReleaseState(workerId, encodingId);
      if (status != null) {
        receivedBytes.put(workerId, status.receivedBytes());
      } else {
        Thread.startVirtualThread(() -> tryReleaseState(workerId, encodingId));
      }
    });
    return new TreeMap<>(receivedBytes);
  }

  void abortRun() {
    stopRenewal();
    Thread.startVirtualThread(() -> runForWorkers(workerId -> tryReleaseState(workerId, null)));
  }

  /** Returns null if the request fails. The worker then releases the state when the lease ends. */
  private @Nullable RunStatus tryReleaseState(String workerId, @Nullable String encodingId) {
    try {
      return router.call(workerId, new FinishRun(tag, encodingId));
    } catch (KeymineException e) {
      return null;
    }
  }

  private OpenedRun getOpenedRun(String workerId) {
    return Objects.requireNonNull(openedRuns.get(workerId));
  }

  private void runForWorkers(Consumer<String> action) {
    Futures.runForEach(workerIds, EncodingInventory.CALL_CONCURRENCY, action);
  }

  private void checkWorkers() {
    Set<String> degradedIds = ConcurrentHashMap.newKeySet();
    runForWorkers(workerId -> {
      if (router.call(workerId, new GetRunStatus(tag)).hasDegradedDisk()) {
        degradedIds.add(workerId);
      }
    });
    if (WorkerRegistry.areFewDegraded(degradedIds.size(), workerIds.size())
        && degradedIds.stream().anyMatch(replaceableIds::contains)) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "The disks of workerIds=" + degradedIds + " are slow or fail");
    }
  }

  private void stopRenewal() {
    if (renewal != null) {
      renewal.close();
    }
  }
}
