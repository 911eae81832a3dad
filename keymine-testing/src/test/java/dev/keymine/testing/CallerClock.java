package dev.keymine.testing;

import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A clock for each thread, on which a call takes the time that its interceptor states, however the
 * machine stalls. That time passes for the interceptor's thread and for all its ancestors, of which
 * one has made the call. It must be created before those threads, by their common ancestor.
 */
final class CallerClock implements LongSupplier {
  private record ThreadTime(AtomicLong nanos, @Nullable ThreadTime parent) {}

  @SuppressWarnings("ThreadLocalUsage") // Each test has its own times.
  private final InheritableThreadLocal<ThreadTime> times =
      new InheritableThreadLocal<>() {
        @Override
        protected ThreadTime initialValue() {
          return new ThreadTime(new AtomicLong(), null);
        }

        @Override
        protected ThreadTime childValue(ThreadTime parent) {
          return new ThreadTime(new AtomicLong(parent.nanos.get()), parent);
        }
      };

  CallerClock() {
    var _ = times.get();
  }

  void advanceCaller(Duration duration) {
    for (ThreadTime time = times.get(); time != null; time = time.parent) {
      time.nanos.addAndGet(duration.toNanos());
    }
  }

  @Override
  public long getAsLong() {
    return times.get().nanos.get();
  }
}
