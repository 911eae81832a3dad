package dev.keymine.rpc;

import dev.keymine.common.Futures;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * The relay's side of relaying: forwards requests of other workers to their targets. Thread-safe.
 */
public final class Relay {
  /**
   * The most requests in flight to one target. If all senders call it at once, their other requests
   * wait in the relays' heaps and not in its own.
   */
  private static final int MAX_THROTTLED_REQUESTS_PER_TARGET = 2;

  private final Transport transport;
  private final Map<String, Semaphore> permitsByTarget = new ConcurrentHashMap<>();

  public Relay(Transport transport) {
    this.transport = transport;
  }

  public <R> R forwardRequest(String targetId, Request<R> request) {
    return transport.call(targetId, request);
  }

  /** As {@link #forwardRequest}, but with a limit on the requests in flight to {@code targetId}. */
  public <R> R forwardThrottled(String targetId, Request<R> request) {
    return Futures.callWithPermits(
        permitsByTarget.computeIfAbsent(
            targetId, _ -> new Semaphore(MAX_THROTTLED_REQUESTS_PER_TARGET, true)),
        1,
        () -> forwardRequest(targetId, request));
  }
}
