package dev.keymine.raft.peer;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Version;
import dev.keymine.raft.disk.StateDirectory;
import dev.keymine.raft.model.ClusterIdentity;
import dev.keymine.raft.model.StoreConfig;
import dev.keymine.raft.peer.MemberMessages.GetStatus;
import dev.keymine.raft.peer.MemberMessages.MemberStatus;
import dev.keymine.raft.peer.MemberMessages.Origin;
import dev.keymine.raft.peer.MemberMessages.RaftCall;
import dev.keymine.raft.peer.MemberMessages.RaftMethod;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
  private final StateDirectory directory;
  private final Map<String, String> refusalsById = new ConcurrentHashMap<>();

  public PeerClient(
      StoreConfig config,
      Transport transport,
      IncarnationLog incarnations,
      ElectionTimeout electionTimeout,
      StateDirectory directory) {
    this.directory = directory;
    this.electionTimeout = electionTimeout;
    this.config = config;
    this.transport = transport;
    this.incarnations = incarnations;
  }

  public Origin getOrigin() {
    ClusterIdentity cluster = directory.getIdentity().cluster();
    return new Origin(config.version(), cluster == null ? null : cluster.id());
  }

  /** Refuses a request from a member of another version or cluster. */
  public void requireSameOrigin(Origin origin) {
    requireSameVersion(origin.version());
    String clusterId = getOrigin().clusterId();
    if (clusterId == null || !clusterId.equals(origin.clusterId())) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "Coordinator %s is not a member of cluster %s"
              .formatted(config.memberId(), origin.clusterId()));
    }
  }

  public void requireSameVersion(String version) {
    if (!Version.haveSameSources(version, config.version())) {
      throw new KeymineException(
          ErrorCode.INVALID_ARGUMENT,
          "It runs version %s, not %s; run one version of Keymine on all nodes"
              .formatted(config.version(), version));
    }
  }

  /** Returns the message with which {@code peerId} refused the last poll as another version. */
  Optional<String> findRefusal(String peerId) {
    return Optional.ofNullable(refusalsById.get(peerId));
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
    GetStatus request =
        new GetStatus(config.version(), incarnations.getSelf(), incarnations.getCursor(peerId));
    return sendTimed(peerId, request)
        .whenComplete((_, failure) -> recordRefusal(peerId, failure))
        .thenApply(status -> {
          incarnations.applyUpdate(peerId, status.update());
          return status;
        });
  }

  private void recordRefusal(String peerId, @Nullable Throwable failure) {
    KeymineException refusal = failure == null ? null : KeymineException.from(failure);
    if (refusal != null && refusal.getCode() == ErrorCode.INVALID_ARGUMENT) {
      refusalsById.put(peerId, String.valueOf(refusal.getMessage()));
    } else {
      refusalsById.remove(peerId);
    }
  }

  public CompletableFuture<byte[]> sendRaftCall(String peerId, RaftMethod method, byte[] payload) {
    RaftCall call = new RaftCall(getOrigin(), method, payload, incarnations.getCursor(peerId));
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
