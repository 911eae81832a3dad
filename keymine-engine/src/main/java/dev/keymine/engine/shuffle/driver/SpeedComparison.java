package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.driver.ClusterSession;
import dev.keymine.engine.runtime.RunSpeedTest;
import dev.keymine.rpc.Transport;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;

/**
 * Times the same computation on two workers, repeatedly and in the background, until the first has
 * proved far slower. This tells a slow worker from a long task. Thread-safe.
 */
final class SpeedComparison implements AutoCloseable {
  /** A healthy worker whose cores are all busy takes up to three times as long as an idle one. */
  private static final int SLOW_FACTOR = 5;

  private static final Duration MARGIN = Duration.ofMillis(250);
  private static final Duration INTERVAL = Duration.ofSeconds(3);

  /** One pause of the garbage collector must not move a task. */
  private static final int MIN_SLOW_COUNT = 2;

  private final ClusterSession session;
  private final CompletableFuture<Boolean> outcome = new CompletableFuture<>();
  private final Thread thread;

  SpeedComparison(ClusterSession session, String workerId, String referenceId) {
    this.session = session;
    thread =
        Thread.startVirtualThread(
            () -> Futures.completeWith(outcome, () -> awaitSlowWorker(workerId, referenceId)));
  }

  boolean hasFoundSlowWorker() {
    return outcome.state() == Future.State.SUCCESS && outcome.resultNow();
  }

  /** Returns whether one of the workers has not answered. */
  boolean hasFailed() {
    return outcome.isDone() && !hasFoundSlowWorker();
  }

  @Override
  public void close() {
    thread.interrupt();
  }

  private boolean awaitSlowWorker(String workerId, String referenceId) {
    try {
      for (int slowCount = 0; slowCount < MIN_SLOW_COUNT; ) {
        if (isSlower(workerId, referenceId)) {
          slowCount++;
        } else {
          slowCount = 0;
          Futures.sleep(INTERVAL);
        }
      }
    } catch (KeymineException e) {
      // The next comparison starts as soon as this one has ended.
      Futures.sleep(INTERVAL);
      return false;
    }
    session.log.logMessage("finds %s far slower than %s".formatted(workerId, referenceId));
    return true;
  }

  private boolean isSlower(String workerId, String referenceId) {
    Transport transport = session.context.transport();
    RunSpeedTest request = new RunSpeedTest(session.tag);
    long startNanos = System.nanoTime();
    var _ = transport.call(referenceId, request);
    Duration timeout = MARGIN.plusNanos(SLOW_FACTOR * (System.nanoTime() - startNanos));
    CompletableFuture<?> reply = transport.send(workerId, request);
    try {
      return !Futures.awaitCompletion(reply, timeout);
    } finally {
      reply.cancel(true);
    }
  }
}
