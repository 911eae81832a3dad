package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.ReadUsage;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** A transport that remembers which workers a driver has contacted, and which did not answer. */
final class WorkerMonitor implements Transport {
  private final Transport transport;
  private final Set<String> contactedIds = ConcurrentHashMap.newKeySet();
  private final Set<String> recentIds = ConcurrentHashMap.newKeySet();
  private final Set<String> silentIds = ConcurrentHashMap.newKeySet();
  private final Set<String> pingedIds = ConcurrentHashMap.newKeySet();

  WorkerMonitor(Transport transport) {
    this.transport = transport;
  }

  @Override
  public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
    recordContact(nodeId);
    CompletableFuture<R> reply = transport.send(nodeId, request);
    var _ = reply.whenComplete((_, failure) -> recordFailure(nodeId, failure));
    return reply;
  }

  @Override
  public <R> R call(String nodeId, Request<R> request) {
    recordContact(nodeId);
    try {
      return transport.call(nodeId, request);
    } catch (KeymineException e) {
      recordFailure(nodeId, e);
      throw e;
    }
  }

  void recordContact(String workerId) {
    contactedIds.add(workerId);
    recentIds.add(workerId);
  }

  /** Returns the workers that were contacted since {@link #clearRecentIds}. */
  List<String> listRecentIds() {
    return List.copyOf(recentIds);
  }

  void clearRecentIds() {
    recentIds.clear();
  }

  List<String> listContactedIds() {
    return List.copyOf(contactedIds);
  }

  boolean isSilent(String workerId) {
    return silentIds.contains(workerId);
  }

  /** Pings the silent workers in the background. One that answers is no longer silent. */
  void pingSilentWorkers(JobTag tag) {
    for (String workerId : silentIds) {
      if (pingedIds.add(workerId)) {
        Thread.startVirtualThread(() -> {
          try {
            transport.call(workerId, new ReadUsage(tag));
            silentIds.remove(workerId);
          } catch (KeymineException e) {
            if (e.getCode() != ErrorCode.UNAVAILABLE) {
              silentIds.remove(workerId);
            }
          } finally {
            pingedIds.remove(workerId);
          }
        });
      }
    }
  }

  private void recordFailure(String workerId, @Nullable Throwable failure) {
    if (failure != null && KeymineException.from(failure).getCode() == ErrorCode.UNAVAILABLE) {
      silentIds.add(workerId);
    }
  }
}
