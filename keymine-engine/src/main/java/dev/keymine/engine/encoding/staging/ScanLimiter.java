package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Futures;
import dev.keymine.engine.job.JobTag;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/**
 * Bounds the concurrent scans by the heap, in equal shares for the jobs. Each job may have at least
 * one, so that long scans do not block a small job. Thread-safe.
 */
final class ScanLimiter {
  /** A scan of a small file of 60 columns has about 1 MB of buffers outside the memory pool. */
  private static final long OBJECT_BYTES_PER_SCAN = 8 << 20;

  private static final int MAX_SCAN_COUNT =
      Math.clamp(ColumnBudget.MAX_OBJECT_BYTES / OBJECT_BYTES_PER_SCAN, 2, Integer.MAX_VALUE);

  // The same lock guards JobScans.callerCount.
  @GuardedBy("this")
  private final Map<JobTag, JobScans> scansByJob = new HashMap<>();

  private static final class JobScans {
    final Semaphore permits = new Semaphore(MAX_SCAN_COUNT, true);
    int callerCount;
  }

  <T> T runScan(JobTag tag, Supplier<T> scan) {
    JobScans scans;
    int permitCount;
    synchronized (this) {
      scans = scansByJob.computeIfAbsent(tag, _ -> new JobScans());
      scans.callerCount++;
      permitCount = Math.min(scansByJob.size(), MAX_SCAN_COUNT);
    }
    try {
      return Futures.callWithPermits(scans.permits, permitCount, scan);
    } finally {
      synchronized (this) {
        if (--scans.callerCount == 0) {
          scansByJob.remove(tag);
        }
      }
    }
  }
}
