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
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to workers, and names the worker in a failure if there are several. */
final class WorkerCalls {
  private static final int MAX_CONCURRENT_WORKER_COUNT = 1024;

  private final Transport transport;
  private final WorkerRegistry workers;
  private final int workerCount;
  private final boolean toleratesLoss;

  /** {@code toleratesLoss} if the caller can tell whether the other workers have all shards. */
  WorkerCalls(Transport transport, List<String> workerIds, boolean toleratesLoss) {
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

  <R> R call(String workerId, Request<R> request) {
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
      // No snapshot exists yet, so an unreadable file is bad input, not a shard to wait for.
      ErrorCode code =
          e.getCode() == ErrorCode.SHARD_UNAVAILABLE ? ErrorCode.INVALID_INPUT : e.getCode();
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

  /** Applies {@code function} to the given workers concurrently. */
  static <R> List<R> mapWorkers(Collection<String> workerIds, Function<String, R> function) {
    return Futures.mapConcurrently(List.copyOf(workerIds), MAX_CONCURRENT_WORKER_COUNT, function);
  }
}
