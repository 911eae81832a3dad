package dev.keymine.engine.encoding;

import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Blocking helpers for virtual threads. An interrupt becomes {@code CANCELLED}. */
final class ConcurrentCalls {
  private ConcurrentCalls() {}

  /** As {@link Futures#mapConcurrently}, for an action without a result. */
  static <T> void runForEach(List<T> inputs, int concurrency, Consumer<T> action) {
    Futures.mapConcurrently(
        inputs,
        concurrency,
        input -> {
          action.accept(input);
          return input;
        });
  }

  static <T> T callWithPermits(Semaphore semaphore, int permitCount, Supplier<T> task) {
    try {
      semaphore.acquire(permitCount);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw KeymineException.from(e);
    }
    try {
      return task.get();
    } finally {
      semaphore.release(permitCount);
    }
  }
}
