package dev.keymine.common;

import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Exponential backoff with jitter. The jitter keeps many nodes from retrying at the same instant.
 *
 * @param initialDelay the mean delay before the first retry; it doubles with each further one
 * @param maxDelay the largest mean delay
 */
public record Backoff(Duration initialDelay, Duration maxDelay) {
  /**
   * Returns a random delay of 0.5 to 1.5 times the mean for {@code retryIndex}, which starts at 0.
   */
  public Duration computeDelay(int retryIndex) {
    double meanNanos =
        Math.min(
            (double) maxDelay.toNanos(), Math.scalb((double) initialDelay.toNanos(), retryIndex));
    return Duration.ofNanos((long) (meanNanos * ThreadLocalRandom.current().nextDouble(0.5, 1.5)));
  }

  /** Sleeps for {@link #computeDelay}. An interrupt becomes {@link ErrorCode#CANCELLED}. */
  public void sleepBeforeRetry(int retryIndex) {
    Futures.sleep(computeDelay(retryIndex));
  }
}
