package dev.keymine.engine.snapshot;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.util.Collection;
import java.util.List;
import java.util.function.Function;

/** Sends requests to workers, and names the worker in a failure if there are several. */
record WorkerCalls(Transport transport, List<String> workerIds) {
  private static final int MAX_CONCURRENT_WORKER_COUNT = 1024;

  <R> R call(String workerId, Request<R> request) {
    try {
      return transport.call(workerId, request);
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.UNAVAILABLE) {
        throw new KeymineException(
            e.getCode(),
            "Worker %s did not answer, so the snapshot could lack its shards; start it, or retire it with 'cluster remove-worker' (%s)"
                .formatted(workerId, e.getMessage()),
            e);
      }
      // No snapshot exists yet, so an unreadable file is bad input, not a shard to wait for.
      ErrorCode code =
          e.getCode() == ErrorCode.SHARD_UNAVAILABLE ? ErrorCode.INVALID_INPUT : e.getCode();
      throw new KeymineException(
          code, (workerIds.size() == 1 ? "" : workerId + ": ") + e.getMessage(), e);
    }
  }

  /** Applies {@code function} to the given workers concurrently. */
  static <R> List<R> mapWorkers(Collection<String> workerIds, Function<String, R> function) {
    return Futures.mapConcurrently(List.copyOf(workerIds), MAX_CONCURRENT_WORKER_COUNT, function);
  }
}
