package dev.keymine.common;

import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import jdk.management.VirtualThreadSchedulerMXBean;

/**
 * Adds carriers to the scheduler of virtual threads while it runs none of the queued ones.
 *
 * <p>On JDK 25, a virtual thread keeps its carrier while it waits for a class. If all carriers do,
 * and the loading thread needs a monitor whose next owner is another virtual thread, the process
 * deadlocks. See journal/bug-h51-class-loading-deadlock.md.
 */
public final class CarrierWatchdog {
  /** The time between probes, and the time that a probe may wait for a carrier. */
  private static final Duration PROBE_INTERVAL = Duration.ofSeconds(2);

  private static final int MAX_CARRIER_COUNT = 1 << 14;

  /** The most empty threads that are queued between two probes. */
  private static final int MAX_FILLER_COUNT = 1 << 12;

  private static final AtomicBoolean IS_STARTED = new AtomicBoolean();

  private CarrierWatchdog() {}

  /** Starts a daemon thread that runs until the process ends, unless it has been started. */
  public static void startWatching() {
    if (IS_STARTED.compareAndSet(false, true)) {
      var _ =
          Thread.ofPlatform()
              .daemon()
              .name("carrier-watchdog")
              .start(CarrierWatchdog::watchCarriers);
    }
  }

  private static void watchCarriers() {
    while (true) {
      try {
        Thread.sleep(PROBE_INTERVAL);
        if (!runProbe()) {
          addCarriersUntilProbeRuns();
        }
      } catch (InterruptedException e) {
        return;
      } catch (OutOfMemoryError e) {
        // The next probe may get its memory.
      }
    }
  }

  /** Queued threads can take the added carriers, and then wait for the same class. */
  private static void addCarriersUntilProbeRuns() throws InterruptedException {
    VirtualThreadSchedulerMXBean scheduler =
        ManagementFactory.getPlatformMXBean(VirtualThreadSchedulerMXBean.class);
    int initialCount = scheduler.getParallelism();
    try {
      do {
        scheduler.setParallelism(Math.min(2 * scheduler.getParallelism(), MAX_CARRIER_COUNT));
        startCarrier(scheduler);
      } while (!runProbe());
    } finally {
      scheduler.setParallelism(initialCount);
    }
  }

  /**
   * The scheduler starts a carrier only if the queue of a new thread was nearly empty, or is now
   * full. That carrier then starts the others.
   */
  private static void startCarrier(VirtualThreadSchedulerMXBean scheduler) {
    int poolSize = scheduler.getPoolSize();
    for (int i = 0; i < MAX_FILLER_COUNT && scheduler.getPoolSize() <= poolSize; i++) {
      var _ = Thread.startVirtualThread(() -> {});
    }
  }

  /** Returns whether a new virtual thread has run in time. */
  private static boolean runProbe() throws InterruptedException {
    return Thread.startVirtualThread(() -> {}).join(PROBE_INTERVAL);
  }
}
