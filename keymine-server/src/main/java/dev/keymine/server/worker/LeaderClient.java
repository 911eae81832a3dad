package dev.keymine.server.worker;

import dev.keymine.common.Backoff;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.ConfirmLeader;
import dev.keymine.server.protocol.Heartbeat;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Sends a worker's requests to the coordinator that is the leader. */
public final class LeaderClient {
  static final Backoff BACKOFF = new Backoff(Duration.ofMillis(40), Duration.ofMillis(350));

  /** A heartbeat's long poll and an election timeout, so a responsive leader causes no probe. */
  private static final Duration SUCCESSOR_PROBE_INTERVAL = Duration.ofSeconds(3);

  private static final int FULL_PACKET_PROBE_COUNT = 2;

  private final Transport transport;
  private final Set<String> coordinatorIds;
  private final AtomicReference<@Nullable Leader> knownLeader = new AtomicReference<>();

  private volatile @Nullable Long lastHeartbeatNanos;

  /** The latest term whose leader was called, or 0. */
  private final AtomicLong calledTerm = new AtomicLong();

  private volatile @Nullable Long termChangeNanos;

  private record Leader(String id, long term) {}

  public LeaderClient(Transport transport, Set<String> coordinatorIds) {
    this.transport = transport;
    this.coordinatorIds = coordinatorIds;
  }

  /**
   * Sends {@code request} once. Throws {@code UNAVAILABLE} if no leader answers, or if a later term
   * has a leader before the reply arrives.
   */
  public <R> R call(Request<R> request) {
    Leader target = resolveLeader();
    long earlierTerm = calledTerm.getAndSet(target.term());
    if (earlierTerm != 0 && earlierTerm != target.term()) {
      termChangeNanos = System.nanoTime();
    }
    CompletableFuture<R> reply = transport.send(target.id(), request);
    Thread monitor = Thread.startVirtualThread(() -> monitorLeadership(target, reply));
    try {
      R result = Futures.await(reply);
      if (request instanceof Heartbeat) {
        lastHeartbeatNanos = System.nanoTime();
      }
      return result;
    } catch (KeymineException e) {
      if (reply.isCancelled() && !Thread.currentThread().isInterrupted()) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE,
            "Coordinator %s, the leader of term %d, was deposed before it replied"
                .formatted(target.id(), target.term()),
            e);
      }
      if (e.getCode() == ErrorCode.UNAVAILABLE) {
        knownLeader.compareAndSet(target, null);
      }
      throw e;
    } finally {
      monitor.interrupt();
    }
  }

  public boolean hasAcceptedHeartbeatWithin(Duration period) {
    return isWithin(lastHeartbeatNanos, period);
  }

  boolean hasChangedTermWithin(Duration period) {
    return isWithin(termChangeNanos, period);
  }

  private static boolean isWithin(@Nullable Long eventNanos, Duration period) {
    return eventNanos != null && System.nanoTime() - eventNanos <= period.toNanos();
  }

  /**
   * Repeats {@code request} until a leader has decided on it, or the thread is interrupted. Throws
   * {@code UNAVAILABLE} if only small requests reach the leader, since heartbeats then go on, and
   * nothing else would move this worker's drivers.
   */
  <R> R callUntilAnswered(Request<R> request) {
    for (int failureCount = 0; ; failureCount++) {
      try {
        return call(request);
      } catch (KeymineException e) {
        // CANCELLED without an interrupt of this thread comes from a coordinator that is stopping.
        if (e.getCode() != ErrorCode.UNAVAILABLE && e.getCode() != ErrorCode.CANCELLED) {
          throw e;
        }
      }
      if (losesFullPackets()) {
        throw new KeymineException(
            ErrorCode.UNAVAILABLE,
            "The link to the leader drops full packets, as with a wrong MTU");
      }
      BACKOFF.sleepBeforeRetry(failureCount);
    }
  }

  /**
   * Returns whether one leader answers small requests around each of some unanswered large ones.
   */
  private boolean losesFullPackets() {
    try {
      Leader leader = resolveLeader();
      for (int count = 0; count < FULL_PACKET_PROBE_COUNT; count++) {
        if (!failsLargeRequest(leader) || !leader.equals(findLeader(null))) {
          return false;
        }
      }
      return true;
    } catch (KeymineException noLeader) {
      return false;
    }
  }

  /** Has no timeout of its own, since the next request would get the stalled connection. */
  private boolean failsLargeRequest(Leader leader) {
    try {
      var _ = transport.call(leader.id(), ProbeLink.Echo.createPadded());
      return false;
    } catch (KeymineException e) {
      return e.getCode() == ErrorCode.UNAVAILABLE;
    }
  }

  private Leader resolveLeader() {
    Leader leader = knownLeader.get();
    if (leader == null) {
      leader = findLeader(null);
      knownLeader.set(leader);
    }
    return leader;
  }

  /**
   * Cancels {@code reply} once {@code target} has a successor. The transport does not, since the
   * connections of a coordinator stay alive while its disk blocks the handlers.
   */
  private void monitorLeadership(Leader target, CompletableFuture<?> reply) {
    while (!reply.isDone() && !Thread.currentThread().isInterrupted()) {
      try {
        Futures.sleep(SUCCESSOR_PROBE_INTERVAL);
        knownLeader.compareAndSet(target, findLeader(target));
        reply.cancel(true);
      } catch (KeymineException _) {
        // No successor has answered, or the call has ended.
      }
    }
  }

  /**
   * Asks all coordinators at once, with a short timeout for a silent one.
   *
   * @param predecessor unless null, only another coordinator with a later term is accepted, since a
   *     deposed one may still claim to lead
   */
  private Leader findLeader(@Nullable Leader predecessor) {
    List<Callable<Leader>> attempts = new ArrayList<>();
    for (String coordinatorId : coordinatorIds) {
      attempts.add(() -> {
        if (predecessor == null || !predecessor.id().equals(coordinatorId)) {
          long term = transport.call(coordinatorId, new ConfirmLeader()).term();
          if (predecessor == null || term > predecessor.term()) {
            return new Leader(coordinatorId, term);
          }
        }
        throw new KeymineException(
            ErrorCode.UNAVAILABLE, coordinatorId + " is not a successor of " + predecessor);
      });
    }
    ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    try {
      return executor.invokeAny(attempts, 2, TimeUnit.SECONDS);
    } catch (ExecutionException | TimeoutException e) {
      throw new KeymineException(
          ErrorCode.UNAVAILABLE,
          "None of %s answers as the leader: %s"
              .formatted(coordinatorIds, KeymineException.from(e).getMessage()),
          e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    } finally {
      executor.shutdown();
    }
  }
}
