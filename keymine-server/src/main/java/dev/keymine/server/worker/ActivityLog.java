package dev.keymine.server.worker;

import dev.keymine.common.ActivityTrace;
import dev.keymine.rpc.socket.SocketTransport;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Logs once a second what a worker and its machine have done. {@code bin/summarize-trace} reads the
 * lines, and docs/benchmarks.md describes them.
 */
public final class ActivityLog implements AutoCloseable {
  private final SocketTransport transport;

  /** A platform thread, since handlers can occupy all carriers of the virtual ones. */
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("activity-log").factory());

  private Map<String, Long> previousCounters;

  public ActivityLog(SocketTransport transport) {
    this.transport = transport;
    previousCounters = readCounters();
    var _ = executor.scheduleWithFixedDelay(this::logActivity, 1, 1, TimeUnit.SECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }

  private void logActivity() {
    StringBuilder line = new StringBuilder("activity");
    Map<String, Long> counters = readCounters();
    counters.forEach((name, value) ->
        line.append(" %s=%d".formatted(name, value - previousCounters.getOrDefault(name, 0L))));
    previousCounters = counters;
    ActivityTrace.drainUsages()
        .forEach((name, usage) ->
            line.append(
                " %s=%d/%d"
                    .formatted(
                        name, usage.activeNanos() / 1_000_000, usage.threadNanos() / 1_000_000)));
    System.getLogger(ActivityLog.class.getName()).log(System.Logger.Level.INFO, line.toString());
  }

  private Map<String, Long> readCounters() {
    Map<String, Long> counters = new LinkedHashMap<>();
    counters.put("elapsed_ms", System.nanoTime() / 1_000_000);
    counters.put(
        "process_ms", ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis());
    counters.put(
        "gc_ms",
        ManagementFactory.getGarbageCollectorMXBeans().stream()
            .mapToLong(GarbageCollectorMXBean::getCollectionTime)
            .sum());
    counters.put("sent_kb", transport.countSentBytes() / 1000);
    counters.put("received_kb", transport.countReceivedBytes() / 1000);
    CpuTimes.readTimes()
        .millisByState()
        .forEach((state, millis) -> counters.put(state + "_ms", millis));
    return counters;
  }
}
