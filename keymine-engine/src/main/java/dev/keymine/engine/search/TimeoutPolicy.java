package dev.keymine.engine.search;

import java.time.Duration;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;

/**
 * Decides when a job with a timeout gives up the pass of several levels for single levels.
 *
 * <p>Single levels must get over half of the time, so that a job keeps what {@code --max-lhs} would
 * finish in that half. A pass that is clearly too slow therefore ends after a third, or sooner. One
 * that may still finish goes on, since the whole result is worth more. Thread-safe.
 */
final class TimeoutPolicy {
  static final String TOO_SLOW_REASON = "all levels do not fit the time";

  /** Single levels always get this time, but from a quarter to two thirds of what remains. */
  private static final Duration SINGLE_LEVEL_TIME = Duration.ofSeconds(5);

  /** A pass is too slow if it is estimated to need this many times the remaining time. */
  private static final double TOO_SLOW_FACTOR = 1.5;

  /** Before the review, it is only at this factor, since early estimates are less accurate. */
  private static final double HOPELESS_FACTOR = 3;

  /**
   * A pass is also too slow if it has no estimate yet, and more pivots than this, which cannot all
   * be running.
   */
  private static final int MAX_UNMEASURED_PIVOT_COUNT = 12;

  private final LongSupplier nanoClock;
  private final long endNanos;
  private final long reviewNanos;

  /** Starts at the end of level 1, when {@code remainingNanos} of the timeout are left. */
  TimeoutPolicy(LongSupplier nanoClock, long remainingNanos) {
    this.nanoClock = nanoClock;
    long nowNanos = nanoClock.getAsLong();
    endNanos = nowNanos + remainingNanos;
    reviewNanos = nowNanos + remainingNanos / 3;
  }

  /** Returns whether the first third of the time is over. */
  boolean isUnderReview() {
    return nanoClock.getAsLong() - reviewNanos >= 0;
  }

  /** Returns whether a pass fits that is estimated to need {@code seconds}, or -1 if unknown. */
  boolean fitsRemainingTime(double seconds) {
    return seconds >= 0 && seconds * 1e9 <= endNanos - nanoClock.getAsLong();
  }

  /** Returns whether work that is estimated to need {@code seconds}, or -1, should end now. */
  boolean isTooSlow(double seconds) {
    return seconds >= 0
        && !fitsRemainingTime(seconds / (isUnderReview() ? TOO_SLOW_FACTOR : HOPELESS_FACTOR));
  }

  /**
   * Returns the nanoseconds that a pass which starts now may still run, at each moment.
   *
   * @param remainingSeconds the pass's latest estimate of its rest, or -1
   * @param pivotCount the pivots that the pass has at its start
   */
  LongSupplier createDeadline(DoubleSupplier remainingSeconds, int pivotCount) {
    long availableNanos = Math.max(0, endNanos - nanoClock.getAsLong());
    long lastNanos =
        endNanos
            - Math.clamp(SINGLE_LEVEL_TIME.toNanos(), availableNanos / 4, availableNanos / 3 * 2);
    // A pass that starts late needs some time for a first estimate.
    long firstNanos =
        endNanos - Math.min(endNanos - reviewNanos, availableNanos - availableNanos / 4);
    return () -> {
      double seconds = remainingSeconds.getAsDouble();
      long nowNanos = nanoClock.getAsLong();
      if (seconds >= 0 && !fitsRemainingTime(seconds / HOPELESS_FACTOR)) {
        return 0;
      }
      boolean isTooSlow =
          seconds < 0
              ? pivotCount > MAX_UNMEASURED_PIVOT_COUNT
              : !fitsRemainingTime(seconds / TOO_SLOW_FACTOR);
      return Math.min(lastNanos - nowNanos, isTooSlow ? firstNanos - nowNanos : Long.MAX_VALUE);
    };
  }
}
