package dev.keymine.server.node;

import dev.keymine.common.DirectIo;
import dev.keymine.storage.file.DiskHealth;
import dev.keymine.storage.file.SharedDisk;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a worker's disk slow if its jobs wait for it at a low rate, and a probe of large blocks is
 * slow too. The jobs alone would not tell it from a busy processor or from small reads. It also
 * finds a single read or write that hangs, and reads that keep failing.
 */
final class DiskSpeedMonitor {
  private static final System.Logger LOGGER = System.getLogger(DiskSpeedMonitor.class.getName());
  private static final Duration SAMPLE_INTERVAL = Duration.ofSeconds(1);
  private static final int WINDOW_SAMPLE_COUNT = 5;
  private static final double MIN_BUSY_SHARE = 0.8;
  private static final long MIN_BYTES_PER_SAMPLE = 8 << 20;

  /** A probe writes and reads the bytes of half as many samples. */
  private static final int PROBE_SAMPLE_COUNT = 2;

  private static final int PROBE_INTERVAL_SAMPLE_COUNT = 20;
  private static final int PROBE_BLOCK_BYTES = 1 << 20;

  private final DiskHealth health;
  private final long timeoutSampleCount;
  private final Supplier<Future<?>> startProbe;
  private volatile boolean hasHungOperation;
  private volatile boolean hasPersistentReadErrors;

  // For the thread that samples.
  private final Deque<DiskHealth.Sample> window = new ArrayDeque<>();
  private @Nullable Future<?> probe;
  private long samplesSinceProbe = PROBE_INTERVAL_SAMPLE_COUNT;
  private boolean isSlow;

  /** {@code timeout} is how long an operation may be overdue before it counts as hung. */
  DiskSpeedMonitor(DiskHealth health, Duration timeout, Supplier<Future<?>> startProbe) {
    this.health = health;
    this.startProbe = startProbe;
    timeoutSampleCount = timeout.dividedBy(SAMPLE_INTERVAL);
  }

  /** Samples until {@code lifetime} ends. A slow disk can block the carriers of virtual threads. */
  static DiskSpeedMonitor start(SharedDisk disk, Duration timeout, NodeLifetime lifetime) {
    ScheduledExecutorService executor =
        Executors.newScheduledThreadPool(
            2, Thread.ofPlatform().daemon().name("disk-speed-monitor").factory());
    lifetime.addResource(executor::shutdownNow);
    Path file = disk.getDirectory().resolve("speed.probe");
    DiskSpeedMonitor monitor =
        new DiskSpeedMonitor(
            disk.getHealth(),
            timeout,
            () -> CompletableFuture.runAsync(() -> probeDisk(file), executor));
    long intervalMillis = SAMPLE_INTERVAL.toMillis();
    var _ =
        executor.scheduleWithFixedDelay(
            monitor::takeSample, intervalMillis, intervalMillis, TimeUnit.MILLISECONDS);
    return monitor;
  }

  boolean hasHungOperation() {
    return hasHungOperation;
  }

  boolean hasPersistentReadErrors() {
    return hasPersistentReadErrors;
  }

  void takeSample() {
    try {
      DiskHealth.Sample sample = health.takeSample();
      boolean wasHung = hasHungOperation;
      hasHungOperation = sample.blockedSampleCount() > timeoutSampleCount;
      boolean hadReadErrors = hasPersistentReadErrors;
      hasPersistentReadErrors = health.hasPersistentReadErrors();
      updateSpeed(sample);
      if (hasPersistentReadErrors && !hadReadErrors) {
        LOGGER.log(
            Level.ERROR, "Reads of the cache directory keep failing; this worker is down for 60 s");
      }
      if (hasHungOperation && !wasHung) {
        LOGGER.log(Level.ERROR, "A read or write of the cache directory hangs");
      }
    } catch (OutOfMemoryError _) {
      // It would end the sampling. The next sample repeats the decision.
    }
  }

  private void updateSpeed(DiskHealth.Sample sample) {
    window.addLast(sample);
    if (window.size() > WINDOW_SAMPLE_COUNT) {
      window.removeFirst();
    }
    samplesSinceProbe++;
    if (probe == null) {
      // A disk that is known to be slow is probed only once that delays no job.
      if (jobsWaitForDisk() != isSlow && samplesSinceProbe >= PROBE_INTERVAL_SAMPLE_COUNT) {
        probe = startProbe.get();
        samplesSinceProbe = 0;
      }
    } else if (probe.isDone()) {
      probe = null;
      setSlow(samplesSinceProbe > PROBE_SAMPLE_COUNT);
    } else if (samplesSinceProbe >= PROBE_SAMPLE_COUNT) {
      setSlow(true);
    }
  }

  private boolean jobsWaitForDisk() {
    long intervalNanos = SAMPLE_INTERVAL.toNanos();
    return window.stream().mapToLong(each -> Math.min(intervalNanos, each.busyNanos())).sum()
            >= MIN_BUSY_SHARE * WINDOW_SAMPLE_COUNT * intervalNanos
        && window.stream().mapToLong(DiskHealth.Sample::finishedBytes).sum()
            < WINDOW_SAMPLE_COUNT * MIN_BYTES_PER_SAMPLE;
  }

  private void setSlow(boolean slow) {
    if (slow != isSlow) {
      isSlow = slow;
      // Before the log, which may be on the same disk.
      health.setSlow(slow);
      LOGGER.log(
          slow ? Level.WARNING : Level.INFO,
          slow
              ? "The disk of the cache directory is slower than 8 MiB/s; copies take over its rows"
              : "The disk of the cache directory is fast again");
    }
  }

  /** An error ends the probe early, and so is no sign of a slow disk. */
  private static void probeDisk(Path file) {
    try (FileChannel channel =
        FileChannel.open(
            file,
            StandardOpenOption.CREATE,
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE,
            DirectIo.getOpenOption())) {
      ByteBuffer block = ByteBuffer.allocate(PROBE_BLOCK_BYTES);
      long fileBytes = PROBE_SAMPLE_COUNT * MIN_BYTES_PER_SAMPLE / 2;
      for (long position = 0; position < fileBytes; position += PROBE_BLOCK_BYTES) {
        channel.write(block.clear(), position);
      }
      for (long position = 0; position < fileBytes; position += PROBE_BLOCK_BYTES) {
        channel.read(block.clear(), position);
      }
    } catch (IOException | UnsupportedOperationException e) {
      LOGGER.log(Level.DEBUG, "Cannot probe the speed of " + file, e);
    }
  }
}
