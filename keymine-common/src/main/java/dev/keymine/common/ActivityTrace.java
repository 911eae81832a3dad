package dev.keymine.common;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/** Measures how long the threads of this process spend in named activities, waiting included. */
public final class ActivityTrace {
  /**
   * Shows where a slow job waits. It is off because a large job then logs a line for each task and
   * each second. journal/time-at-full-size.md has an example.
   */
  public static final boolean ENABLED = Boolean.getBoolean("keymine.trace");

  private static final Map<String, Gauge> GAUGES = new ConcurrentHashMap<>();

  /**
   * The time of one activity.
   *
   * @param activeNanos during which at least one thread was in it
   * @param threadNanos summed over the threads
   */
  public record Usage(long activeNanos, long threadNanos) {}

  static final class Gauge {
    @GuardedBy("this")
    private int threadCount;

    @GuardedBy("this")
    private long changeNanos;

    @GuardedBy("this")
    private Usage usage = new Usage(0, 0);

    synchronized void addThreads(int count, long nowNanos) {
      long elapsedNanos = threadCount == 0 ? 0 : Math.max(0, nowNanos - changeNanos);
      usage =
          new Usage(
              usage.activeNanos + elapsedNanos, usage.threadNanos + threadCount * elapsedNanos);
      threadCount += count;
      changeNanos = nowNanos;
    }

    synchronized Usage drainUsage(long nowNanos) {
      addThreads(0, nowNanos);
      Usage drained = usage;
      usage = new Usage(0, 0);
      return drained;
    }
  }

  private ActivityTrace() {}

  public static <T> T traceCall(String name, Supplier<T> work) {
    if (!ENABLED) {
      return work.get();
    }
    Gauge gauge = GAUGES.computeIfAbsent(name, _ -> new Gauge());
    gauge.addThreads(1, System.nanoTime());
    try {
      return work.get();
    } finally {
      gauge.addThreads(-1, System.nanoTime());
    }
  }

  /** As {@link #traceCall}, for work without a result. */
  public static void traceAction(String name, Runnable work) {
    traceCall(
        name,
        () -> {
          work.run();
          return work;
        });
  }

  /** Returns the activities since the previous call, by name. */
  public static SortedMap<String, Usage> drainUsages() {
    SortedMap<String, Usage> usages = new TreeMap<>();
    GAUGES.forEach((name, gauge) -> usages.put(name, gauge.drainUsage(System.nanoTime())));
    usages.values().removeIf(usage -> usage.activeNanos == 0);
    return usages;
  }
}
