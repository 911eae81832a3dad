package dev.keymine.storage.s3;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Whether this process can reach one bucket. After a request has used up its retries, and no other
 * has succeeded meanwhile, the next ones fail at once. Otherwise each of a worker's objects would
 * wait for its own retries before another worker reads it. Thread-safe.
 */
final class BucketHealth {
  /** All retries take longer. A faster failure, such as a missing object, is no outage. */
  private static final Duration MIN_OUTAGE = Duration.ofSeconds(15);

  private static final Duration REFUSAL_PERIOD = Duration.ofSeconds(5);

  private final LongSupplier nanoClock;

  @GuardedBy("this")
  private long lastSuccessNanos;

  @GuardedBy("this")
  private long lastOutageNanos;

  @GuardedBy("this")
  private @Nullable String outageCause;

  BucketHealth(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
    lastSuccessNanos = nanoClock.getAsLong();
  }

  /** Returns the cause with which a request must fail at once, or null if it may be sent. */
  synchronized @Nullable String findOutageCause() {
    return nanoClock.getAsLong() - lastOutageNanos < REFUSAL_PERIOD.toNanos() ? outageCause : null;
  }

  synchronized void recordSuccess() {
    lastSuccessNanos = nanoClock.getAsLong();
    outageCause = null;
  }

  synchronized void recordFailure(long startNanos, String cause) {
    long nowNanos = nanoClock.getAsLong();
    if (nowNanos - startNanos >= MIN_OUTAGE.toNanos() && lastSuccessNanos - startNanos <= 0) {
      lastOutageNanos = nowNanos;
      outageCause = cause;
    }
  }
}
