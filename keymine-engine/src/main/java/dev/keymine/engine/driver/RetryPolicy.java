package dev.keymine.engine.driver;

import dev.keymine.common.Backoff;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.ShardLostException;
import dev.keymine.engine.job.ShardsUnreachableException;
import java.time.Duration;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Decides which failures a driver retries, how long it waits between attempts, and when it stops.
 */
final class RetryPolicy {
  private static final Backoff BACKOFF = new Backoff(Duration.ofMillis(10), Duration.ofMillis(320));

  /** Only this many attempts of one call are logged, since a job may wait hours for a worker. */
  private static final int LOGGED_ATTEMPT_COUNT = 5;

  /**
   * A job fails once consecutive {@code STATE_LOST} or {@code MEMORY_EXHAUSTED} failures have taken
   * this long, and number {@link #MIN_FAILURE_COUNT}. Both normally end within seconds.
   */
  private static final Duration MAX_FAILING_TIME = Duration.ofMinutes(2);

  /**
   * Without this minimum, one failed attempt that ran longer than {@link #MAX_FAILING_TIME} would
   * leave the job a single retry.
   */
  private static final int MIN_FAILURE_COUNT = 8;

  private final JobStatisticsCollector statistics;
  private final JobLog log;

  RetryPolicy(JobStatisticsCollector statistics, JobLog log) {
    this.statistics = statistics;
    this.log = log;
  }

  /**
   * Runs {@code attempt} until it succeeds. {@code UNAVAILABLE} and {@code SHARD_UNAVAILABLE} are
   * retried without limit, because the worker may return, unless a {@link ShardLostException} is
   * the cause.
   *
   * @param holdJob is told of shards that have no reachable copy; it throws to end the retries
   * @param prepareRetry runs after each failure that is retried, before the backoff
   */
  <T> T retryAttempt(
      Supplier<T> attempt, Consumer<ShardsUnreachableException> holdJob, Runnable prepareRetry) {
    long failingNanos = 0;
    int failureCount = 0;
    for (int attemptIndex = 0; ; attemptIndex++) {
      long startNanos = System.nanoTime();
      boolean waitingForWorkers = true;
      try {
        return attempt.get();
      } catch (ShardsUnreachableException e) {
        holdJob.accept(e);
      } catch (KeymineException e) {
        if (e.getCause() instanceof ShardLostException) {
          throw e;
        }
        waitingForWorkers =
            switch (e.getCode()) {
              case UNAVAILABLE, SHARD_UNAVAILABLE -> true;
              case STATE_LOST, MEMORY_EXHAUSTED -> false;
              default -> throw e;
            };
        if (failingNanos > MAX_FAILING_TIME.toNanos() && failureCount >= MIN_FAILURE_COUNT) {
          throw e;
        }
        statistics.addCount("retries", 1);
        if (attemptIndex < LOGGED_ATTEMPT_COUNT) {
          log.logMessage("retries after " + e.getCode() + ": " + e.getMessage());
        }
      }
      prepareRetry.run();
      BACKOFF.sleepBeforeRetry(attemptIndex);
      failingNanos = waitingForWorkers ? 0 : failingNanos + System.nanoTime() - startNanos;
      failureCount = waitingForWorkers ? 0 : failureCount + 1;
    }
  }
}
