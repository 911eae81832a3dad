package dev.keymine.server.protocol;

import dev.keymine.common.Futures;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;

/** The resources of a node, which are closed in reverse order, and the reason for its end. */
public final class NodeLifetime implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();
  private final CompletableFuture<Boolean> termination = new CompletableFuture<>();

  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Makes {@link #awaitTermination} throw {@code failure}, unless the node is closed. */
  public void reportFailure(Throwable failure) {
    termination.completeExceptionally(failure);
  }

  /** Returns when the node is closed, or throws its fatal error. */
  public void awaitTermination() {
    Futures.await(termination.copy());
  }

  @Override
  public synchronized void close() {
    termination.complete(true);
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        System.getLogger(NodeLifetime.class.getName()).log(Level.WARNING, "Close failed", e);
      }
    }
  }
}
