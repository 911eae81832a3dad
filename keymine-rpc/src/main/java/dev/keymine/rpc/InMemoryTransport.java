package dev.keymine.rpc;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** Connects nodes of one process. Messages are passed by reference. */
public final class InMemoryTransport implements Transport {
  private final Map<String, RequestRouter> routers = new ConcurrentHashMap<>();

  public void addNode(String nodeId, RequestRouter router) {
    routers.put(nodeId, router);
  }

  public void removeNode(String nodeId) {
    routers.remove(nodeId);
  }

  @Override
  public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
    CompletableFuture<R> reply = new CompletableFuture<>();
    Thread handler =
        Thread.startVirtualThread(() -> {
          try {
            reply.complete(call(nodeId, request));
          } catch (RuntimeException | Error e) {
            reply.completeExceptionally(KeymineException.from(e));
          }
        });
    var _ =
        reply.whenComplete((_, _) -> {
          if (reply.isCancelled()) {
            handler.interrupt();
          }
        });
    return reply;
  }

  @Override
  public <R> R call(String nodeId, Request<R> request) {
    RequestRouter router = routers.get(nodeId);
    if (router == null) {
      throw new KeymineException(ErrorCode.UNAVAILABLE, "Node " + nodeId + " is not connected");
    }
    return router.handle(request);
  }
}
