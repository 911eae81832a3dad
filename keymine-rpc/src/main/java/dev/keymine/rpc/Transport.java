package dev.keymine.rpc;

import dev.keymine.common.Futures;
import java.util.concurrent.CompletableFuture;

/**
 * Request and reply between nodes. A request is executed at least once if it succeeds, and any
 * number of times if it fails. Requests are not ordered.
 */
public interface Transport {
  /**
   * Sends {@code request}, blocking only for flow control. The future fails with the handler's
   * {@code KeymineException}, or with {@code UNAVAILABLE} within seconds of the peer's becoming
   * silent; a live peer's handler may take any time. Cancelling the future interrupts the handler.
   */
  <R> CompletableFuture<R> send(String nodeId, Request<R> request);

  /** Sends {@code request} and waits for the reply. */
  default <R> R call(String nodeId, Request<R> request) {
    return Futures.await(send(nodeId, request));
  }
}
