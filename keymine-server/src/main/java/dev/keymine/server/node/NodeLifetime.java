package dev.keymine.server.node;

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

  /**
   * Returns when the node is closed, or throws its fatal error. An {@link Error} that ends any
   * thread of the process is fatal, because a node that still sends heartbeats would hang its jobs.
   */
  public void awaitTermination() {
    Thread.UncaughtExceptionHandler previous = Thread.getDefaultUncaughtExceptionHandler();
    Thread.setDefaultUncaughtExceptionHandler((_, failure) -> {
      if (failure instanceof Error) {
        reportFailure(failure);
      }
      System.getLogger(NodeLifetime.class.getName()).log(Level.ERROR, "A thread failed", failure);
    });
    try {
      Futures.await(termination.copy());
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previous);
    }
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
