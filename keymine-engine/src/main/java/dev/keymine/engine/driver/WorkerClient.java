package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** Sends a driver's requests to one worker or to many at once. It does not retry. Thread-safe. */
public final class WorkerClient {
  private final WorkerContext context;
  private final WorkerMonitor monitor;

  WorkerClient(WorkerContext context, WorkerMonitor monitor) {
    this.context = context;
    this.monitor = monitor;
  }

  /** Returns whether another worker, or a later attempt, can do what ended in {@code failure}. */
  public static boolean isWorkerFault(KeymineException failure) {
    return switch (failure.getCode()) {
      case UNAVAILABLE, STATE_LOST, MEMORY_EXHAUSTED -> true;
      case CANCELLED -> !Thread.currentThread().isInterrupted();
      default -> false;
    };
  }

  /** Returns the transport for single calls. It records which workers do not answer. */
  public Transport getTransport() {
    return monitor;
  }

  /**
   * Sends each worker its request, and returns the replies in order. Any failure fails the call.
   */
  public <R> List<R> callAll(List<String> workerIds, Function<String, Request<R>> createRequest) {
    return Futures.mapConcurrently(
        workerIds,
        context.config().getCallConcurrency(),
        workerId -> monitor.call(workerId, createRequest.apply(workerId)));
  }

  /** Returns the replies of the workers that answer. */
  public <R> Map<String, R> queryAvailableWorkers(List<String> workerIds, Request<R> request) {
    Map<String, R> replies = new ConcurrentHashMap<>();
    Futures.mapConcurrently(
        workerIds,
        context.config().getCallConcurrency(),
        workerId -> {
          try {
            return !monitor.isSilent(workerId)
                && replies.put(workerId, monitor.call(workerId, request)) == null;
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
  public void notifyWorker(String workerId, Request<?> request) {
    monitor.recordContact(workerId);
    Thread.startVirtualThread(() -> {
      var _ = context.transport().send(workerId, request);
    });
  }
}
