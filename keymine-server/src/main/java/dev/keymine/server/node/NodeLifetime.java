package dev.keymine.server.node;

import dev.keymine.common.KeymineException;
import java.lang.System.Logger.Level;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** The resources of a node, which are closed in reverse order, and the reason for its end. */
public final class NodeLifetime implements AutoCloseable {
  private final Deque<AutoCloseable> resources = new ArrayDeque<>();

  /** The fatal error, or null. It is the value, because an exceptional completion needs heap. */
  private final CompletableFuture<@Nullable Throwable> termination = new CompletableFuture<>();

  public synchronized <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }

  /** Makes {@link #awaitTermination} throw {@code failure}, unless the node is closed. */
  public void reportFailure(Throwable failure) {
    termination.complete(failure);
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
      Throwable failure = termination.get();
      if (failure != null) {
        throw KeymineException.from(failure);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    } catch (ExecutionException e) {
      throw KeymineException.from(e);
    } finally {
      Thread.setDefaultUncaughtExceptionHandler(previous);
    }
  }

  @Override
  public synchronized void close() {
    termination.complete(null);
    while (!resources.isEmpty()) {
      try {
        resources.pop().close();
      } catch (Exception e) {
        System.getLogger(NodeLifetime.class.getName()).log(Level.WARNING, "Close failed", e);
      }
    }
  }
}
