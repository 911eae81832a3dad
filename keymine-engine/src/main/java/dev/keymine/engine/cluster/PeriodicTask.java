package dev.keymine.engine.cluster;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.time.Duration;
import java.util.function.Consumer;

/**
 * Runs an action on a virtual thread after each interval, until it is closed or the action throws.
 */
public final class PeriodicTask implements AutoCloseable {
  private final Thread thread;

  public PeriodicTask(Duration interval, Runnable action) {
    this(
        interval,
        action,
        failure -> {
          throw failure;
        });
  }

  /** {@code handleFailure} is not told of a failure that {@link #close} has caused. */
  public PeriodicTask(
      Duration interval, Runnable action, Consumer<KeymineException> handleFailure) {
    thread =
        Thread.startVirtualThread(() -> {
          try {
            while (true) {
              Futures.sleep(interval);
              action.run();
            }
          } catch (KeymineException e) {
            if (!Thread.currentThread().isInterrupted()) {
              handleFailure.accept(e);
            }
          }
        });
  }

  /** Interrupts the action, and does not wait for it. */
  @Override
  public void close() {
    thread.interrupt();
  }
}
