package dev.keymine.engine.encoding;

import dev.keymine.common.KeymineException;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Scoped use of a semaphore. An interrupt becomes {@code CANCELLED}. */
final class Permits {
  private Permits() {}

  static <T> T callWith(Semaphore semaphore, int permitCount, Supplier<T> task) {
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
