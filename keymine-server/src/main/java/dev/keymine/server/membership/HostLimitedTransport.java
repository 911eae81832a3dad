package dev.keymine.server.membership;

import dev.keymine.common.KeymineException;
import dev.keymine.engine.snapshot.DatabaseRequests;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.WorkerRegistration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Limits the outstanding requests to the workers of each host. Hundreds of workers that scan at
 * once on one host get too little CPU to answer heartbeats, and would be taken for dead.
 */
public final class HostLimitedTransport implements Transport {
  static final int MAX_REQUESTS_PER_HOST = 128;

  private final Transport transport;
  private final Map<String, Semaphore> permitsByWorkerId = new HashMap<>();

  public HostLimitedTransport(Transport transport, List<WorkerRegistration> workers) {
    this.transport = transport;
    Map<String, Semaphore> permitsByHost = new HashMap<>();
    for (WorkerRegistration worker : workers) {
      permitsByWorkerId.put(
          worker.getWorkerId(),
          permitsByHost.computeIfAbsent(worker.host(), _ -> new Semaphore(MAX_REQUESTS_PER_HOST)));
    }
  }

  @Override
  public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
    // A database shard that waited for a permit would keep its lock or its transaction meanwhile.
    if (request instanceof DatabaseRequests.PrepareSnapshot
        || request instanceof DatabaseRequests.BeginSnapshot
        || request instanceof DatabaseRequests.ReleaseLock
        || request instanceof DatabaseRequests.SpoolShard) {
      return transport.send(nodeId, request);
    }
    Semaphore permits = Objects.requireNonNull(permitsByWorkerId.get(nodeId), nodeId);
    try {
      permits.acquire();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return CompletableFuture.failedFuture(KeymineException.from(e));
    }
    CompletableFuture<R> reply = transport.send(nodeId, request);
    var _ = reply.whenComplete((_, _) -> permits.release());
    return reply;
  }
}
