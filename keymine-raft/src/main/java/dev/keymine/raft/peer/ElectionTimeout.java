package dev.keymine.raft.peer;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.logging.Logger;

/**
 * A member's election timeout, which follows the delays that it observes: its own stalls, and slow
 * replies. A crash or a partition causes neither, so it does not slow the next failover.
 */
public final class ElectionTimeout {
  public static final Duration BASE_TIMEOUT = Duration.ofSeconds(1);
  static final int MAX_MULTIPLIER = 8;

  /** The timeout halves after this long without a delay that would double it again. */
  public static final Duration DECAY_INTERVAL = Duration.ofSeconds(20);

  /** The first request of a new process, with its handshake, takes over half of this. */
  private static final Duration MAX_IGNORED_DELAY = BASE_TIMEOUT;

  private static final Logger LOGGER = Logger.getLogger(ElectionTimeout.class.getName());

  private final LongSupplier nanoClock;

  @GuardedBy("this")
  private int multiplier = 1;

  @GuardedBy("this")
  private long lastIncreaseNanos;

  @GuardedBy("this")
  private long decayStartNanos;

  public ElectionTimeout(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastIncreaseNanos = nanoClock.getAsLong();
  }

  /** Records a wait from {@code startNanos} until now. One over half of the timeout doubles it. */
  public synchronized void recordDelay(long startNanos) {
    long nowNanos = nanoClock.getAsLong();
    long delayNanos = nowNanos - startNanos;
    long timeoutNanos = scaleTimeout(BASE_TIMEOUT).toNanos();
    if (delayNanos > timeoutNanos / 4) {
      decayStartNanos = nowNanos;
    }
    // All waits that overlap one stall count once.
    if (delayNanos > Math.max(timeoutNanos / 2, MAX_IGNORED_DELAY.toNanos())
        && startNanos - lastIncreaseNanos >= 0
        && multiplier < MAX_MULTIPLIER) {
      multiplier *= 2;
      lastIncreaseNanos = nowNanos;
      LOGGER.warning(
          "The minimum election timeout is now %d ms, after a stall or a slow reply of %d ms"
              .formatted(BASE_TIMEOUT.toMillis() * multiplier, delayNanos / 1_000_000));
    }
  }

  /** Returns {@code timeout} times the current multiplier. */
  public synchronized Duration scaleTimeout(Duration timeout) {
    while (multiplier > 1 && nanoClock.getAsLong() - decayStartNanos >= DECAY_INTERVAL.toNanos()) {
      multiplier /= 2;
      decayStartNanos += DECAY_INTERVAL.toNanos();
    }
    return timeout.multipliedBy(multiplier);
  }
}
