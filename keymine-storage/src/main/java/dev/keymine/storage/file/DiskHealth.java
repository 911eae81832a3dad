package dev.keymine.storage.file;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * What the reads and writes that jobs wait for have shown of a worker's disk. No method blocks.
 * Thread-safe.
 */
public final class DiskHealth {
  /** Errors with a shorter gap between them count as one fault, which lasts that long. */
  private static final Duration FAULT_GAP = Duration.ofSeconds(60);

  /** Work is repeated for this long in each fault, so that a job without a replica ends. */
  private static final Duration RETRY_TIMEOUT = Duration.ofSeconds(30);

  /** A fault with read errors in this many separate seconds has outlasted the moves to replicas. */
  private static final int MAX_READ_ERROR_SECOND_COUNT = 20;

  /** An operation may take its bytes at this rate before its time counts towards a timeout. */
  private static final long MIN_BYTES_PER_SAMPLE = 2 << 20;

  private final LongSupplier nanoClock;
  private volatile boolean isSlow;

  @GuardedBy("this")
  private final Set<Operation> operations = new HashSet<>();

  @GuardedBy("this")
  private long sampleCount;

  /** The time up to which {@link #busyNanos} is counted. */
  @GuardedBy("this")
  private long countedNanos;

  @GuardedBy("this")
  private long busyNanos;

  @GuardedBy("this")
  private long finishedBytes;

  @GuardedBy("this")
  private boolean hasWriteError;

  @GuardedBy("this")
  private long firstErrorNanos;

  @GuardedBy("this")
  private long lastErrorNanos;

  /** The read errors of the latest fault, of which at most one a second is counted. */
  @GuardedBy("this")
  private int readErrorCount;

  @GuardedBy("this")
  private long lastReadErrorNanos;

  /**
   * The operations since the previous sample.
   *
   * @param busyNanos the time in which at least one was running
   * @param blockedSampleCount the most samples by which a running one is overdue for its size
   */
  public record Sample(long busyNanos, long finishedBytes, long blockedSampleCount) {}

  /** One read or write. */
  public final class Operation implements AutoCloseable {
    private final long byteCount;
    private final long dueSampleCount;

    private Operation(long byteCount, long dueSampleCount) {
      this.byteCount = byteCount;
      this.dueSampleCount = dueSampleCount;
    }

    @Override
    public void close() {
      synchronized (DiskHealth.this) {
        countBusyTime();
        operations.remove(this);
        finishedBytes += byteCount;
      }
    }
  }

  public DiskHealth(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  public synchronized Operation startOperation(long byteCount) {
    countBusyTime();
    Operation operation = new Operation(byteCount, sampleCount + byteCount / MIN_BYTES_PER_SAMPLE);
    operations.add(operation);
    return operation;
  }

  /** For one call a second. Samples, unlike a clock, do not count a pause of the process. */
  public synchronized Sample takeSample() {
    countBusyTime();
    sampleCount++;
    long dueCount =
        operations.stream().mapToLong(each -> each.dueSampleCount).min().orElse(sampleCount);
    Sample sample = new Sample(busyNanos, finishedBytes, Math.max(0, sampleCount - dueCount));
    busyNanos = 0;
    finishedBytes = 0;
    return sample;
  }

  @GuardedBy("this")
  private void countBusyTime() {
    long nowNanos = nanoClock.getAsLong();
    busyNanos += operations.isEmpty() ? 0 : nowNanos - countedNanos;
    countedNanos = nowNanos;
  }

  public void setSlow(boolean slow) {
    isSlow = slow;
  }

  /** Records a write that has failed although the disk had room. */
  synchronized void recordWriteError() {
    long nowNanos = nanoClock.getAsLong();
    firstErrorNanos = hasWriteFault() ? firstErrorNanos : nowNanos;
    lastErrorNanos = nowNanos;
    hasWriteError = true;
  }

  /** Records a read that has failed a job's work. */
  public synchronized void recordReadError() {
    long nowNanos = nanoClock.getAsLong();
    readErrorCount = hasReadFault() ? readErrorCount : 0;
    if (readErrorCount == 0 || nowNanos - lastReadErrorNanos >= TimeUnit.SECONDS.toNanos(1)) {
      readErrorCount++;
      lastReadErrorNanos = nowNanos;
    }
  }

  /** Returns whether jobs keep failing to read, so that the worker should count as down. */
  public synchronized boolean hasPersistentReadErrors() {
    return hasReadFault() && readErrorCount >= MAX_READ_ERROR_SECOND_COUNT;
  }

  /** Returns whether other workers should serve the rows of which they have copies. */
  public boolean isDegraded() {
    return isSlow || hasWriteFault() || hasReadFault();
  }

  /** Returns whether work that began at {@code startNanos}, and could not write, is repeated. */
  public synchronized boolean hasRetriedWriteError(long startNanos) {
    return hasWriteError
        && lastErrorNanos - startNanos >= 0
        && lastErrorNanos - firstErrorNanos < RETRY_TIMEOUT.toNanos();
  }

  private synchronized boolean hasReadFault() {
    return readErrorCount > 0 && nanoClock.getAsLong() - lastReadErrorNanos < FAULT_GAP.toNanos();
  }

  private synchronized boolean hasWriteFault() {
    return hasWriteError && nanoClock.getAsLong() - lastErrorNanos < FAULT_GAP.toNanos();
  }
}
