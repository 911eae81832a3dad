package dev.keymine.rpc;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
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

  /**
   * Sends {@code requests[i]} to {@code targetIds[i]}, all at once. A failure names the first
   * target that did not answer.
   */
  public Acknowledgement forwardAll(
      List<String> targetIds, List<? extends Request<Acknowledgement>> requests) {
    List<Future<Acknowledgement>> replies = new ArrayList<>();
    for (int i = 0; i < requests.size(); i++) {
      replies.add(transport.send(targetIds.get(i), requests.get(i)));
    }
    for (int i = 0; i < replies.size(); i++) {
      try {
        Futures.await(replies.get(i));
      } catch (KeymineException e) {
        throw e.attributeToPeer(targetIds.get(i));
      }
    }
    return Acknowledgement.INSTANCE;
  }
}
