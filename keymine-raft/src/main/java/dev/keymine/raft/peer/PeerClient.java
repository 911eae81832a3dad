package dev.keymine.raft.peer;

import dev.keymine.common.Futures;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.MemberMessages.GetStatus;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import dev.keymine.raft.peer.MemberMessages.RaftCall;
import dev.keymine.raft.peer.MemberMessages.RaftMethod;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Sends requests to the other members without ever blocking the caller, and records the
 * incarnations that their replies report before it returns a reply.
 */
public final class PeerClient {
  /** The round trip of a larger request measures the bandwidth. */
  private static final int MAX_TIMED_PAYLOAD_BYTES = 64 << 10;

  private final StoreConfig config;
  private final Transport transport;
  private final IncarnationLog incarnations;
  private final ElectionTimeout electionTimeout;

  public PeerClient(
      StoreConfig config,
      Transport transport,
      IncarnationLog incarnations,
      ElectionTimeout electionTimeout) {
    this.electionTimeout = electionTimeout;
    this.config = config;
    this.transport = transport;
    this.incarnations = incarnations;
  }

  /** Sends {@code request} from another thread, because the transport blocks for flow control. */
  public <R> CompletableFuture<R> send(String peerId, Request<R> request) {
    return CompletableFuture.supplyAsync(
        () -> transport.call(peerId, request), Thread::startVirtualThread);
  }

  /** Reports the round trip to the election timeout, even if the caller has stopped waiting. */
  private <R> CompletableFuture<R> sendTimed(String peerId, Request<R> request) {
    long startNanos = System.nanoTime();
    return send(peerId, request)
        .thenApply(reply -> {
          electionTimeout.recordDelay(startNanos);
          return reply;
        });
  }

  private CompletableFuture<MemberStatus> requestStatus(String peerId) {
    return sendTimed(peerId, new GetStatus(incarnations.getSelf(), incarnations.getCursor(peerId)))
        .thenApply(status -> {
          incarnations.applyUpdate(peerId, status.update());
          return status;
        });
  }

  public CompletableFuture<byte[]> sendRaftCall(String peerId, RaftMethod method, byte[] payload) {
    RaftCall call = new RaftCall(method, payload, incarnations.getCursor(peerId));
    return (payload.length <= MAX_TIMED_PAYLOAD_BYTES
            ? sendTimed(peerId, call)
            : send(peerId, call))
        .thenApply(reply -> {
          incarnations.applyUpdate(peerId, reply.update());
          return reply.payload();
        });
  }

  /**
   * Asks every other member for its status. Returns the replies so far once they are {@code
   * sufficient}, once every request has ended, or after {@code timeout}, which grows with the
   * election timeout.
   */
  public List<MemberStatus> collectStatuses(
      Predicate<List<MemberStatus>> sufficient, Duration timeout) {
    return collectStatusesWithin(sufficient, electionTimeout.scaleTimeout(timeout));
  }

  /** Like {@link #collectStatuses}, with a fixed {@code timeout}. */
  List<MemberStatus> collectStatusesWithin(
      Predicate<List<MemberStatus>> sufficient, Duration timeout) {
    long timeoutMillis = timeout.toMillis();
    List<CompletableFuture<MemberStatus>> requests =
        config.getPeerIds().stream().map(this::requestStatus).toList();
    return collectReplies(
        requests.stream()
            .map(request -> request.orTimeout(timeoutMillis, TimeUnit.MILLISECONDS))
            .toList(),
        sufficient);
  }

  /** Returns the successful replies once they are {@code sufficient} or all requests have ended. */
  public static <R> List<R> collectReplies(
      List<CompletableFuture<R>> requests, Predicate<List<R>> sufficient) {
    while (true) {
      CompletableFuture<?>[] pending =
          requests.stream()
              .filter(request -> !request.isDone())
              .toArray(CompletableFuture<?>[]::new);
      List<R> replies =
          requests.stream()
              .filter(request -> request.state() == Future.State.SUCCESS)
              .map(Future::resultNow)
              .toList();
      if (pending.length == 0 || sufficient.test(replies)) {
        return replies;
      }
      Futures.await(CompletableFuture.anyOf(pending).handle((_, _) -> true));
    }
  }

  /** Returns the ids of the other members that have no status in {@code statuses}. */
  List<String> getMissingIds(List<MemberStatus> statuses) {
    return config.getPeerIds().stream()
        .filter(id -> statuses.stream().noneMatch(status -> status.memberId().equals(id)))
        .toList();
  }
}
