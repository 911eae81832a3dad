package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Runs blocking work for a limited time. */
public final class Deadlines {
  private static final long POLL_NANOS = Duration.ofMillis(100).toNanos();

  private Deadlines() {}

  /**
   * Runs {@code work} on a virtual thread, interrupts it after {@code timeout}, and returns whether
   * it finished. In either case, and if the caller is interrupted, the work has stopped on return.
   */
  public static boolean runWithin(Duration timeout, Runnable work) {
    return runWithin(System::nanoTime, timeout, work);
  }

  /** As {@link #runWithin(Duration, Runnable)}, with {@code timeout} on {@code nanoClock}. */
  public static boolean runWithin(LongSupplier nanoClock, Duration timeout, Runnable work) {
    long startNanos = nanoClock.getAsLong();
    // Unlike Duration.toNanos, this conversion saturates.
    long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
    return runUntilDeadline(() -> timeoutNanos - (nanoClock.getAsLong() - startNanos), work);
  }

  /**
   * As {@link #runWithin(Duration, Runnable)}, for a deadline that may move until it is reached.
   *
   * @param remainingNanosSupplier is polled on the calling thread
   */
  public static boolean runUntilDeadline(LongSupplier remainingNanosSupplier, Runnable work) {
    AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();
    Thread thread =
        Thread.ofVirtual().uncaughtExceptionHandler((_, e) -> failure.set(e)).start(work);
    boolean expired = false;
    boolean cancelled = false;
    while (thread.isAlive()) {
      long remainingNanos = expired ? 0 : remainingNanosSupplier.getAsLong();
      expired = remainingNanos <= 0;
      if (expired || cancelled) {
        thread.interrupt();
      }
      try {
        thread.join(Duration.ofNanos(expired ? POLL_NANOS : Math.min(remainingNanos, POLL_NANOS)));
      } catch (InterruptedException e) {
        cancelled = true;
      }
    }
    if (cancelled) {
      Thread.currentThread().interrupt();
      Futures.throwIfInterrupted();
    }
    Throwable thrown = failure.get();
    if (thrown == null
        || (expired && KeymineException.from(thrown).getCode() == ErrorCode.CANCELLED)) {
      return thrown == null;
    }
    throw thrown instanceof RuntimeException unchecked ? unchecked : KeymineException.from(thrown);
  }
}
