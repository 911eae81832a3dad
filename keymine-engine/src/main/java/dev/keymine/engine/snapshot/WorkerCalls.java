package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.util.Collection;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of a snapshot to workers, and names the worker in a failure if there are
 * several.
 */
final class WorkerCalls {
  private static final int MAX_CONCURRENT_WORKER_COUNT = 1024;

  /** An object that this many workers in turn cannot read is taken to be unreadable. */
  static final int MAX_READ_ATTEMPT_COUNT = 3;

  final Transport transport;
  private final WorkerRegistry workers;
  private final int workerCount;
  private final boolean toleratesLoss;

  /** False if each worker has its own copy of the files, whose differences must be refused. */
  private final boolean readsObjects;

  /** By worker id, its first failure to read an object. It is sent no other. */
  private final Map<String, KeymineException> readFailures = new ConcurrentSkipListMap<>();

  /** {@code toleratesLoss} if the caller can tell whether the other workers have all shards. */
  WorkerCalls(Transport transport, List<String> workerIds, boolean toleratesLoss) {
    this(transport, workerIds, toleratesLoss, /* readsObjects= */ false);
  }

  private WorkerCalls(
      Transport transport, List<String> workerIds, boolean toleratesLoss, boolean readsObjects) {
    this.readsObjects = readsObjects;
    this.transport = transport;
    workers = WorkerRegistry.ofIds(workerIds);
    workerCount = workerIds.size();
    this.toleratesLoss = toleratesLoss;
  }

  /** A shard count shows whether the files that patterns match on some workers are the table. */
  WorkerCalls(Transport transport, List<String> workerIds, SnapshotDefinition definition) {
    this(
        transport, workerIds, definition.shards().isEmpty() && definition.expectedShardCount() > 0);
  }

  /** For a table in S3, which a worker may fail to reach while the others read it. */
  static WorkerCalls ofObjectStore(Transport transport, List<String> workerIds) {
    return new WorkerCalls(
        transport, workerIds, /* toleratesLoss= */ true, /* readsObjects= */ true);
  }

  /** Returns the workers that have answered every request so far. */
  List<String> listLiveIds() {
    return List.copyOf(workers.listReachableIds());
  }

  boolean isLive(String workerId) {
    return !workers.isUnresponsive(workerId);
  }

  int countLostWorkers() {
    return workers.listFailures().size();
  }

  /** Throws {@code UNAVAILABLE} if a worker has not answered, which may explain missing files. */
  void checkNoLoss() {
    if (countLostWorkers() > 0) {
      throw workers.listFailures().getFirst();
    }
  }

  /** No snapshot exists yet, so an unreadable file is bad input, not a shard to wait for. */
  <R> R call(String workerId, Request<R> request) {
    return call(workerId, request, ErrorCode.INVALID_INPUT);
  }

  /** {@code unreadableCode} replaces the worker's {@code SHARD_UNAVAILABLE}. */
  <R> R call(String workerId, Request<R> request, ErrorCode unreadableCode) {
    try {
      return transport.call(workerId, request);
    } catch (KeymineException e) {
      // A worker that shuts down cancels its requests.
      if (e.getCode() == ErrorCode.UNAVAILABLE
          || (FailureClassifier.isCancelledByWorker(e) && workerCount > 1)) {
        KeymineException loss =
            new KeymineException(
                ErrorCode.UNAVAILABLE,
                "Worker %s did not answer, so the snapshot could lack its shards; start it, or retire it with 'cluster remove-worker' (%s)"
                    .formatted(workerId, e.getMessage()),
                e);
        workers.reportFailure(workerId, loss);
        throw loss;
      }
      ErrorCode code = e.getCode() == ErrorCode.SHARD_UNAVAILABLE ? unreadableCode : e.getCode();
      throw new KeymineException(
          code, (workerCount == 1 ? "" : workerId + ": ") + e.getMessage(), e);
    }
  }

  /** Like {@link #call}, but returns null for a lost worker if that is tolerated. */
  <R> @Nullable R tryCall(String workerId, Request<R> request) {
    return toleratesLoss && !isLive(workerId) ? null : tryCalls(() -> call(workerId, request));
  }

  /** Returns null if {@code calls} fail on the tolerated loss of a worker. */
  <R> @Nullable R tryCalls(Supplier<R> calls) {
    try {
      return calls.get();
    } catch (KeymineException e) {
      if (!toleratesLoss || e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return null;
    }
  }

  /**
   * Sends {@code request} to all {@code workerIds}, and returns the replies of {@link #tryCall}, in
   * order.
   */
  <R> Map<String, R> callWorkers(List<String> workerIds, Request<R> request) {
    Iterator<Optional<R>> results =
        mapWorkers(workerIds, id -> Optional.ofNullable(tryCall(id, request))).iterator();
    Map<String, R> replies = new LinkedHashMap<>();
    workerIds.forEach(id -> results.next().ifPresent(reply -> replies.put(id, reply)));
    return replies;
  }

  /** As {@link #listLiveIds}, but throws {@code UNAVAILABLE} if there are none. */
  List<String> requireLiveIds() {
    List<String> workerIds = listLiveIds();
    if (workerIds.isEmpty()) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE, "No worker that can read the table answers");
    }
    return workerIds;
  }

  /**
   * Returns the live workers that have not failed to read an object, or throws if there are none.
   */
  List<String> requireReaderIds() {
    List<String> workerIds =
        requireLiveIds().stream().filter(id -> !readFailures.containsKey(id)).toList();
    if (workerIds.isEmpty()) {
      checkNoReadFailure();
    }
    return workerIds;
  }

  boolean isReader(String workerId) {
    return isLive(workerId) && !readFailures.containsKey(workerId);
  }

  int countReadFailures() {
    return readFailures.size();
  }

  /** Throws {@code INVALID_INPUT} if a worker could not read an object. */
  void checkNoReadFailure() {
    if (!readFailures.isEmpty()) {
      KeymineException failure = readFailures.values().iterator().next();
      throw new KeymineException(
          ErrorCode.INVALID_INPUT, String.valueOf(failure.getMessage()), failure);
    }
  }

  /**
   * Like {@link #tryCall} for a request that reads shared files, but also returns null if this
   * worker cannot read objects, since another may.
   */
  <R> @Nullable R tryRead(String workerId, Request<R> request) {
    if (!readsObjects) {
      return tryCall(workerId, request);
    }
    try {
      return isReader(workerId)
          ? tryCalls(() -> call(workerId, request, ErrorCode.SHARD_UNAVAILABLE))
          : null;
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
        throw e;
      }
      readFailures.putIfAbsent(workerId, e);
      return null;
    }
  }

  /** Sends {@code request} to the reader with the index {@code spread}, modulo their count. */
  <R> R callAny(int spread, Request<R> request) {
    for (int failureCount = 0; ; ) {
      List<String> workerIds = requireReaderIds();
      String workerId = workerIds.get(Math.floorMod(spread, workerIds.size()));
      R reply = tryRead(workerId, request);
      if (reply != null) {
        return reply;
      }
      if (isLive(workerId) && ++failureCount == MAX_READ_ATTEMPT_COUNT) {
        checkNoReadFailure();
      }
    }
  }

  /** Gives each worker a run of shared {@code files}, and returns the replies in their order. */
  <F, R> List<R> mapFiles(List<F> files, Function<List<F>, Request<R>> createRequest) {
    int runCount = Math.min(files.size(), requireLiveIds().size());
    IntFunction<List<F>> getRun =
        i -> files.subList(i * files.size() / runCount, (i + 1) * files.size() / runCount);
    return Futures.mapConcurrently(
        IntStream.range(0, runCount).boxed().toList(),
        runCount,
        i -> callAny(i, createRequest.apply(getRun.apply(i))));
  }

  /** Applies {@code function} to the given workers concurrently. */
  static <W, R> List<R> mapWorkers(Collection<W> workers, Function<W, R> function) {
    return Futures.mapConcurrently(List.copyOf(workers), MAX_CONCURRENT_WORKER_COUNT, function);
  }

  /**
   * Applies {@code function} to the files of all workers, {@code concurrency} at a time on each.
   */
  static <F, R> Stream<R> mapWorkerFiles(
      Map<String, List<F>> filesByWorker, int concurrency, BiFunction<String, F, R> function) {
    return mapWorkers(
            filesByWorker.entrySet(),
            worker ->
                Futures.mapConcurrently(
                    worker.getValue(), concurrency, file -> function.apply(worker.getKey(), file)))
        .stream()
        .flatMap(List::stream);
  }
}
