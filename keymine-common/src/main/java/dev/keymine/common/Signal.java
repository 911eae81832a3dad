package dev.keymine.common;

import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** Wakes one waiting thread. Raises that nobody has consumed yet count as one. */
public final class Signal {
  private final Semaphore permits = new Semaphore(0);

  public void notifyWaiter() {
    if (permits.availablePermits() == 0) {
      permits.release();
    }
  }

  /** Waits for a raise or for {@code timeout}, and consumes the raise. */
  public void await(Duration timeout) {
    try {
      if (permits.tryAcquire(timeout.toNanos(), TimeUnit.NANOSECONDS)) {
        permits.drainPermits();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
  }
}
