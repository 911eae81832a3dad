package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.common.Futures;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadInfo;
import java.lang.management.ThreadMXBean;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Measures the time of the jobs in this JVM without their waits for a core. Each sampling interval
 * counts the CPU time of its busiest thread, or its nominal length if the engine is blocked.
 */
final class UncontendedStopwatch {
  private static final Duration SAMPLING_INTERVAL = Duration.ofMillis(20);
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final VirtualThreadSchedulerMXBean SCHEDULER =
      ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);

  private final Map<Long, Long> cpuNanosByThreadId = new HashMap<>();
  private Duration elapsed = Duration.ZERO;

  UncontendedStopwatch() {
    var _ = sampleIntervalNanos();
  }

  /** Returns the measured time until {@code condition} holds, or fails after {@code timeout}. */
  Duration waitUntil(String description, Duration timeout, BooleanSupplier condition) {
    Duration start = elapsed;
    while (!condition.getAsBoolean()) {
      assertThat(elapsed.minus(start)).as("the time until " + description).isLessThan(timeout);
      awaitSample();
    }
    return elapsed.minus(start);
  }

  /** Returns once the measured time has grown by {@code duration}. */
  void awaitDuration(Duration duration) {
    Duration end = elapsed.plus(duration);
    while (elapsed.compareTo(end) < 0) {
      awaitSample();
    }
  }

  private void awaitSample() {
    Futures.sleep(SAMPLING_INTERVAL);
    elapsed = elapsed.plusNanos(sampleIntervalNanos());
  }

  private long sampleIntervalNanos() {
    // A carrier has the state WAITING while it runs a virtual thread.
    boolean runnable =
        SCHEDULER.getMountedVirtualThreadCount() > 0 || SCHEDULER.getQueuedVirtualThreadCount() > 0;
    long maxNanos = 0;
    for (ThreadInfo thread : THREADS.getThreadInfo(THREADS.getAllThreadIds())) {
      if (thread != null && thread.getThreadId() != Thread.currentThread().threadId()) {
        long cpuNanos = THREADS.getThreadCpuTime(thread.getThreadId());
        Long previousNanos = cpuNanosByThreadId.put(thread.getThreadId(), cpuNanos);
        maxNanos = Math.max(maxNanos, cpuNanos - (previousNanos == null ? 0 : previousNanos));
        runnable |=
            thread.getThreadName().startsWith("compute-")
                && thread.getThreadState() == Thread.State.RUNNABLE;
      }
    }
    return runnable ? maxNanos : Math.max(maxNanos, SAMPLING_INTERVAL.toNanos());
  }
}
