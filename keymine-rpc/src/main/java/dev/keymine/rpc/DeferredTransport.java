package dev.keymine.rpc;

import dev.keymine.common.KeymineException;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import org.jspecify.annotations.Nullable;

/**
 * A transport whose sends wait until it is connected. A node builds its handlers on it before it
 * opens its port, because a peer would take a missing handler for a permanent error.
 */
public final class DeferredTransport implements Transport {
  private final CountDownLatch connected = new CountDownLatch(1);
  private volatile @Nullable Transport delegate;

  public void connect(Transport transport) {
    delegate = transport;
    connected.countDown();
  }

  @Override
  public <R> CompletableFuture<R> send(String nodeId, Request<R> request) {
    return awaitDelegate().send(nodeId, request);
  }

  @Override
  public <R> R call(String nodeId, Request<R> request) {
    return awaitDelegate().call(nodeId, request);
  }

  private Transport awaitDelegate() {
    try {
      if (delegate == null) {
        connected.await();
      }
      return Objects.requireNonNull(delegate);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }
}
