package dev.keymine.server.worker;

import dev.keymine.common.Backoff;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.rpc.Request;
import dev.keymine.rpc.Transport;
import dev.keymine.server.protocol.ConfirmLeader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Sends a worker's requests to the coordinator that is the leader. */
public final class LeaderClient {
  static final Backoff BACKOFF = new Backoff(Duration.ofMillis(40), Duration.ofMillis(350));

  private final Transport transport;
  private final Set<String> coordinatorIds;
  private volatile @Nullable String leaderId;

  public LeaderClient(Transport transport, Set<String> coordinatorIds) {
    this.transport = transport;
    this.coordinatorIds = coordinatorIds;
  }

  /** Sends {@code request} once. Throws {@code UNAVAILABLE} if no leader answers. */
  public <R> R call(Request<R> request) {
    String target = leaderId;
    if (target == null) {
      target = findLeader();
      leaderId = target;
    }
    try {
      return transport.call(target, request);
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.UNAVAILABLE) {
        leaderId = null;
      }
      throw e;
    }
  }

  /** Repeats {@code request} until a leader has decided on it, or the thread is interrupted. */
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
      BACKOFF.sleepBeforeRetry(failureCount);
    }
  }

  /** Asks all coordinators at once, with a short timeout for a silent one. */
  private String findLeader() {
    List<Callable<String>> attempts = new ArrayList<>();
    for (String coordinatorId : coordinatorIds) {
      attempts.add(() -> {
        transport.call(coordinatorId, new ConfirmLeader());
        return coordinatorId;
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
