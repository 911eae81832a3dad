package dev.keymine.rpc;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/**
 * The sender's side of relaying. It calls a worker directly, through a {@link RelayGrid} to save
 * connections, or through a third worker if the link is cut. Thread-safe.
 */
public final class RelayRouter {
  /**
   * The most requests in flight around cut links. They cannot fill a connection's send window, so
   * two workers that relay for each other always have room for the second hop.
   */
  private static final int MAX_RELAYED_REQUEST_COUNT = 8;

  private final Transport transport;
  private final String senderId;
  private final List<String> relayIds;
  private final EnvelopeFactory envelopes;
  private final Map<String, String> firstHopByTarget = new ConcurrentHashMap<>();

  /** A target is removed once its route through the grid has failed. */
  private final Map<String, String> gridRelayByTarget = new ConcurrentHashMap<>();

  private final Semaphore relayPermits = new Semaphore(MAX_RELAYED_REQUEST_COUNT, true);

  /** A request that an envelope can carry. */
  public interface Payload {}

  /**
   * Creates the request that makes a {@link Relay} forward a payload. Each protocol declares its
   * own, because a message may contain only the types that it declares.
   */
  public interface EnvelopeFactory {
    /** {@code onGrid} tells the relay to use {@link Relay#forwardThrottled}. */
    Request<?> createEnvelope(String targetId, Payload payload, boolean onGrid);
  }

  /** {@code relayIds} are the workers to try, in order, if the link to a target is cut. */
  public RelayRouter(
      Transport transport, String senderId, List<String> relayIds, EnvelopeFactory envelopes) {
    this.transport = transport;
    this.senderId = senderId;
    this.relayIds = relayIds;
    this.envelopes = envelopes;
  }

  /** Makes {@link #callOnAnyRoute} reach {@code workerIds} in two hops, through a grid of them. */
  public void routeThroughGrid(List<String> workerIds) {
    RelayGrid grid = new RelayGrid(workerIds);
    List<String> rowIds = grid.listRelayIds(senderId);
    for (String targetId : workerIds) {
      gridRelayByTarget.put(targetId, rowIds.get(grid.getColumnIndex(targetId)));
    }
  }

  public List<String> getRelayIds() {
    return relayIds;
  }

  /** Calls {@code targetId} on the route that worked last. */
  public <R, Q extends Request<R> & Payload> R call(String targetId, Q request) {
    return callThrough(firstHopByTarget.getOrDefault(targetId, targetId), targetId, request);
  }

  /**
   * Calls {@code targetId} through the grid, if any, and otherwise as {@link #call} does. After
   * {@code UNAVAILABLE} it tries each relay and then the direct link, and remembers the first that
   * works.
   */
  public <R, Q extends Request<R> & Payload> R callOnAnyRoute(String targetId, Q request) {
    String gridRelayId = gridRelayByTarget.getOrDefault(targetId, targetId);
    if (!gridRelayId.equals(targetId)) {
      try {
        return callRelay(gridRelayId, targetId, request, /* onGrid= */ true);
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        gridRelayByTarget.remove(targetId);
      }
    }
    String firstHopId = firstHopByTarget.getOrDefault(targetId, targetId);
    Deque<String> alternativeIds = new ArrayDeque<>(relayIds);
    alternativeIds.removeAll(List.of(senderId, targetId, firstHopId));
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

  private <R, Q extends Request<R> & Payload> R callThrough(
      String firstHopId, String targetId, Q request) {
    return firstHopId.equals(targetId)
        ? transport.call(targetId, request)
        : callRelay(firstHopId, targetId, request, /* onGrid= */ false);
  }

  @SuppressWarnings("unchecked") // A relay returns the reply to the request that it carries.
  private <R, Q extends Request<R> & Payload> R callRelay(
      String relayId, String targetId, Q request, boolean onGrid) {
    return (R) transport.call(relayId, envelopes.createEnvelope(targetId, request, onGrid));
  }
}
