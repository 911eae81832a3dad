package dev.keymine.engine.search;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.EncodingDriver;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobOptions;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ShardsUnreachableException;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.transport.Request;
import dev.keymine.engine.transport.Transport;
import dev.keymine.engine.worker.FinishJob;
import dev.keymine.engine.worker.ReadUsage;
import dev.keymine.engine.worker.RenewLease;
import dev.keymine.engine.worker.WorkerContext;
import dev.keymine.storage.Snapshot;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A driver's view of the workers and of the encoded snapshot. It retries work across faults. */
final class ClusterSession {
  /**
   * Logs the timeline of the waves, which shows where a slow job waits. It is off because a job has
   * hundreds of waves. journal/overlapping-waves.md has examples.
   */
  private static final boolean TRACING = Boolean.getBoolean("keymine.trace");

  private static final Duration MIN_BACKOFF = Duration.ofMillis(10);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(250);

  /** Memory and lost state come back within seconds, unless the job can never get them. */
  private static final Duration MAX_FAILING_TIME = Duration.ofMinutes(2);

  /** Long waves reach that time in few attempts, which proves nothing. */
  private static final int MIN_FAILURE_COUNT = 8;

  private static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofSeconds(2);
  private static final Duration REDUCER_EXCLUSION = Duration.ofSeconds(30);

  final WorkerContext context;
  final JobTag tag;
  final Snapshot snapshot;
  final JobOptions options;
  final SearchConfig config;
  final Compute compute;
  final long rowCount;
  final JobMeter meter;
  final ShardHolders holders;
  final ReducerSpeeds speeds = new ReducerSpeeds();

  final JobListener listener;
  private final WorkerMonitor transport;
  private final AtomicLong lastTaskId = new AtomicLong();

  /** Until when each reducer that another worker could not reach is avoided. */
  private final Map<String, Long> exclusionEndNanos = new ConcurrentHashMap<>();

  private @Nullable Encoding encoding;
  private List<WorkerCapacity> workers = List.of();

  private boolean stale = true;
  private boolean holding = true;

  /** Whether the job is held for an absent worker, and not for a changed file. */
  private boolean heldForWorkers;

  ClusterSession(
      WorkerContext context,
      JobTag tag,
      Snapshot snapshot,
      JobOptions options,
      SearchConfig config,
      JobListener listener) {
    this.context = context;
    this.tag = tag;
    this.snapshot = snapshot;
    this.options = options;
    this.config = config;
    this.listener = listener;
    compute = context.getCompute(tag);
    rowCount = snapshot.countRows();
    transport = new WorkerMonitor(context.transport());
    meter = new JobMeter(rowCount, listener);
    holders = new ShardHolders(snapshot);
  }

  /**
   * Runs {@code attempt} until it succeeds. After each fault the encoding is checked, and the job
   * is held while a shard has no reachable copy.
   */
  <T> T retryAttempt(Supplier<T> attempt) {
    Duration backoff = MIN_BACKOFF;
    long failingNanos = 0;
    int failureCount = 0;
    while (true) {
      long startNanos = System.nanoTime();
      boolean waitingForWorkers = true;
      try {
        if (stale) {
          refreshWorkers();
        }
        return attempt.get();
      } catch (ShardsUnreachableException e) {
        if (!holding) {
          throw new KeymineException(
              ErrorCode.SHARD_UNAVAILABLE, "No reachable copy of shards " + e.getShardIds(), e);
        }
        heldForWorkers = !coversAllShards(workers) || !coversAllShards(listReachableWorkers());
        meter.setUnreachableShards(e.getShardIds());
      } catch (KeymineException e) {
        waitingForWorkers =
            switch (e.getCode()) {
              case UNAVAILABLE, SHARD_UNAVAILABLE -> true;
              case STATE_LOST, MEMORY_EXHAUSTED -> false;
              default -> throw e;
            };
        if (failingNanos > MAX_FAILING_TIME.toNanos() && failureCount >= MIN_FAILURE_COUNT) {
          throw e;
        }
        meter.addCount("retries", 1);
        if (backoff.compareTo(MAX_BACKOFF) < 0) {
          logMessage("retries after " + e.getCode() + ": " + e.getMessage());
        }
      }
      stale = true;
      transport.pingSilentWorkers(tag);
      Futures.sleep(
          backoff.dividedBy(2).plusNanos(ThreadLocalRandom.current().nextLong(backoff.toNanos())));
      failingNanos = waitingForWorkers ? 0 : failingNanos + System.nanoTime() - startNanos;
      failureCount = waitingForWorkers ? 0 : failureCount + 1;
      backoff = backoff.compareTo(MAX_BACKOFF) < 0 ? backoff.multipliedBy(2) : backoff;
    }
  }

  /** Makes {@link #retryAttempt} fail with {@code SHARD_UNAVAILABLE} instead of holding. */
  void refuseUnreachableShards() {
    holding = false;
  }

  int[] getCodeBits(int[] columnIndexes) {
    int[] codeBits = new int[columnIndexes.length];
    for (int i = 0; i < codeBits.length; i++) {
      codeBits[i] = getEncoding().columns().get(columnIndexes[i]).codeBits();
    }
    return codeBits;
  }

  /** Sends each worker a request about its shards, until all have answered. */
  <R> List<R> callShardHolders(Function<int[], Request<R>> createRequest) {
    return retryAttempt(() -> {
      Map<String, int[]> shardIndexesByWorker = getShardIndexesByWorker();
      return callAll(
          List.copyOf(shardIndexesByWorker.keySet()),
          workerId ->
              createRequest.apply(Objects.requireNonNull(shardIndexesByWorker.get(workerId))));
    });
  }

  /** Logs a line of the job's trace, if the system property {@code keymine.trace} is true. */
  void logDetail(Supplier<String> message) {
    if (TRACING) {
      logMessage(message.get());
    }
  }

  /** Returns an id that is higher than all earlier ones of this driver. */
  long createTaskId() {
    return lastTaskId.incrementAndGet();
  }

  /** Waits until the snapshot is encoded. */
  void connect() {
    retryAttempt(this::getEncoding);
  }

  Encoding getEncoding() {
    return Objects.requireNonNull(encoding);
  }

  @Nullable Encoding findEncoding() {
    return encoding;
  }

  Transport getTransport() {
    return transport;
  }

  Map<String, int[]> getShardIndexesByWorker() {
    return holders.getShardIndexesByWorker();
  }

  /** Returns the workers that can reduce now. */
  List<String> listReducerIds() {
    transport.pingSilentWorkers(tag);
    List<String> ids = new ArrayList<>();
    long now = System.nanoTime();
    for (WorkerCapacity worker : WorkerCapacity.excludeDraining(listReachableWorkers())) {
      if (exclusionEndNanos.getOrDefault(worker.workerId(), now) - now <= 0) {
        ids.add(worker.workerId());
      }
    }
    return ids.isEmpty() ? List.of(context.config().workerId()) : ids;
  }

  /** Returns the workers that answer, draining or not. */
  List<String> listReachableIds() {
    List<String> ids = new ArrayList<>();
    for (WorkerCapacity worker : listReachableWorkers()) {
      ids.add(worker.workerId());
    }
    return ids;
  }

  /** Avoids a reducer that another worker could not reach, and returns the failure to throw. */
  KeymineException excludeReducer(String workerId) {
    exclusionEndNanos.put(workerId, System.nanoTime() + REDUCER_EXCLUSION.toNanos());
    return new KeymineException(
        ErrorCode.UNAVAILABLE, "Reducer " + workerId + " did not answer another worker");
  }

  /** Returns the smallest memory pool of any worker. */
  long getWorkerMemoryBytes() {
    long bytes = context.config().memoryBytes();
    for (WorkerCapacity worker : workers) {
      bytes = Math.min(bytes, worker.memoryBytes());
    }
    return bytes;
  }

  int getWorkerThreadCount() {
    int count = 1;
    for (WorkerCapacity worker : workers) {
      count = Math.max(count, worker.threadCount());
    }
    return count;
  }

  /**
   * Sends each worker its request, and returns the replies in order. Any failure fails the call.
   */
  <R> List<R> callAll(List<String> workerIds, Function<String, Request<R>> createRequest) {
    return Futures.mapConcurrently(
        workerIds,
        context.config().getCallConcurrency(),
        workerId -> transport.call(workerId, createRequest.apply(workerId)));
  }

  /** Returns the replies of the workers that answer. */
  <R> Map<String, R> queryAvailableWorkers(List<String> workerIds, Request<R> request) {
    Map<String, R> replies = new ConcurrentHashMap<>();
    Futures.mapConcurrently(
        workerIds,
        context.config().getCallConcurrency(),
        workerId -> {
          try {
            return !transport.isSilent(workerId)
                && replies.put(workerId, transport.call(workerId, request)) == null;
          } catch (KeymineException e) {
            if (e.getCode() == ErrorCode.UNAVAILABLE) {
              return false;
            }
            throw e;
          }
        });
    return replies;
  }

  /** Sends a request whose loss costs only time or, until a lease ends, memory. */
  void notifyWorker(String workerId, Request<?> request) {
    transport.recordContact(workerId);
    Thread.startVirtualThread(() -> {
      var _ = context.transport().send(workerId, request);
    });
  }

  /** Renews the job's lease on {@code workerIds} until the returned thread is interrupted. */
  Thread startRenewingLeases(List<String> workerIds) {
    return Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Thread.sleep(LEASE_RENEWAL_INTERVAL);
          workerIds.forEach(workerId -> notifyWorker(workerId, new RenewLease(tag)));
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** Ends the current phase, if any, with the workers' resource use, and starts the next. */
  void startPhase(String name) {
    List<String> workerIds = new ArrayList<>(transport.listRecentIds());
    if (transport.listContactedIds().isEmpty()) {
      workerIds.addAll(
          snapshot.shards().stream()
              .map(shard -> shard.locations().getFirst().workerId())
              .distinct()
              .toList());
    }
    workerIds.retainAll(new HashSet<>(listReachableIds()));
    meter.startPhase(name, queryAvailableWorkers(workerIds, new ReadUsage(tag)).values());
    transport.clearRecentIds();
  }

  void finishJob(boolean searchEnded) {
    Set<String> workerIds = new HashSet<>(transport.listContactedIds());
    workerIds.add(context.config().workerId());
    for (String workerId : workerIds) {
      notifyWorker(workerId, new FinishJob(tag, searchEnded && !listener.removesCheckpoints()));
    }
  }

  private void logMessage(String message) {
    System.getLogger(getClass().getName())
        .log(System.Logger.Level.INFO, "job=" + tag.jobId() + " " + message);
  }

  private List<WorkerCapacity> listReachableWorkers() {
    List<WorkerCapacity> reachable = new ArrayList<>(listener.listLiveWorkers());
    reachable.removeIf(worker -> transport.isSilent(worker.workerId()));
    return reachable;
  }

  private boolean coversAllShards(List<WorkerCapacity> candidates) {
    Set<String> workerIds = new HashSet<>();
    candidates.forEach(worker -> workerIds.add(worker.workerId()));
    return snapshot.shards().stream()
        .allMatch(shard ->
            shard.locations().stream()
                .anyMatch(location -> workerIds.contains(location.workerId())));
  }

  private void refreshWorkers() {
    workers = listReachableWorkers();
    // Encoding again can take minutes, and the leader would replace a driver that stays held.
    if (heldForWorkers && coversAllShards(workers)) {
      heldForWorkers = false;
      meter.setUnreachableShards(List.of());
    }
    Encoding previous = encoding;
    Encoding current =
        EncodingDriver.ensureEncoded(
            transport, context.config().workerId(), tag, snapshot, workers);
    holders.assignShards(current.shardWorkerIds());
    current.receivedBytesByWorker().forEach(meter::countReceivedBytes);
    encoding = current;
    stale = false;
    meter.setUnreachableShards(List.of());
    if (previous != null && !previous.id().equals(current.id())) {
      throw new EncodingReplacedException();
    }
  }
}
