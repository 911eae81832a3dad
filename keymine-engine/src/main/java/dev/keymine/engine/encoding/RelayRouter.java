package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.RelayRequest;
import dev.keymine.engine.encoding.EncodingProtocol.Relayable;
import dev.keymine.engine.encoding.EncodingProtocol.RelayableReply;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Request;
import dev.keymine.engine.transport.Transport;
import dev.keymine.engine.worker.WorkerContext;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** Calls workers directly or, if the link to one is cut, through a third worker. Thread-safe. */
final class RelayRouter {
  /**
   * Less than the requests that fill a connection's send window. Two workers that relay for each
   * other therefore always have room for the second hop.
   */
  private static final int MAX_RELAYED_REQUEST_COUNT = 8;

  private final Transport transport;
  private final String workerId;
  private final JobTag tag;
  private final List<String> relayIds;
  private final Map<String, String> firstHopByTarget;
  private final Semaphore relayPermits = new Semaphore(MAX_RELAYED_REQUEST_COUNT, true);

  RelayRouter(WorkerContext context, JobTag tag, List<String> relayIds) {
    transport = context.transport();
    workerId = context.config().workerId();
    this.tag = tag;
    this.relayIds = relayIds;
    firstHopByTarget = new ConcurrentHashMap<>();
  }

  static RelayableReply forwardRequest(Transport transport, RelayRequest relayed) {
    return (RelayableReply) transport.call(relayed.targetId(), (Request<?>) relayed.request());
  }

  List<String> getRelayIds() {
    return relayIds;
  }

  /** Calls {@code targetId} on the route that worked last. */
  <R, Q extends Request<R> & Relayable> R call(String targetId, Q request) {
    return callThrough(firstHopByTarget.getOrDefault(targetId, targetId), targetId, request);
  }

  /**
   * As {@link #call}, but after {@code UNAVAILABLE} it tries each relay and then the direct link,
   * and remembers the first that works.
   */
  <R, Q extends Request<R> & Relayable> R callOnAnyRoute(String targetId, Q request) {
    String firstHopId = firstHopByTarget.getOrDefault(targetId, targetId);
    Deque<String> alternativeIds = new ArrayDeque<>(relayIds);
    alternativeIds.removeAll(List.of(workerId, targetId, firstHopId));
    alternativeIds.add(targetId);
    while (true) {
      String hopId = firstHopId;
      try {
        R reply =
            hopId.equals(targetId)
                ? transport.call(targetId, request)
                : Futures.callWithPermits(
                    relayPermits, 1, () -> callThrough(hopId, targetId, request));
        firstHopByTarget.put(targetId, hopId);
        return reply;
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE || alternativeIds.isEmpty()) {
          throw e;
        }
        firstHopId = alternativeIds.remove();
      }
    }
  }

  @SuppressWarnings("unchecked") // A relay returns the reply to the request that it carries.
  private <R, Q extends Request<R> & Relayable> R callThrough(
      String firstHopId, String targetId, Q request) {
    return firstHopId.equals(targetId)
        ? transport.call(targetId, request)
        : (R) transport.call(firstHopId, new RelayRequest(tag, targetId, request));
  }
}
