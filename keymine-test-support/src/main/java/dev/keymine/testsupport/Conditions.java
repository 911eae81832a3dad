package dev.keymine.testsupport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import java.time.Duration;
import java.util.function.BooleanSupplier;

/** Waits for conditions that other threads establish. */
public final class Conditions {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  private Conditions() {}

  public static void waitUntil(BooleanSupplier condition) {
    waitUntil("the condition holds before the timeout", condition);
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    assertThat(pollCondition(condition, TIMEOUT)).as(description).isTrue();
  }

  /** Returns whether {@code condition} was true at some time within {@code timeout}. */
  public static boolean pollCondition(BooleanSupplier condition, Duration timeout) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNanos > 0) {
        return false;
      }
      Futures.sleep(Duration.ofMillis(5));
    }
    return true;
  }
}
