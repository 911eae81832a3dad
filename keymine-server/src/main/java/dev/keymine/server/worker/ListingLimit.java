package dev.keymine.server.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.storage.file.SharedDisk;

/**
 * The largest size of one listing: a share of the disk space that was free at its start, or that
 * was evicted for it since. Thread-safe.
 */
final class ListingLimit {
  /** A listing is on the disk twice while it is sorted, and must leave space for other jobs. */
  private static final int DISK_DIVISOR = 3;

  private final SharedDisk disk;

  @GuardedBy("this")
  private long availableBytes;

  ListingLimit(SharedDisk disk) {
    this.disk = disk;
    availableBytes = disk.getFreeBytes();
  }

  /** Returns the limit, after raising it to {@code sizeBytes} if eviction allows that. */
  synchronized long raiseLimit(long sizeBytes) {
    long missingBytes = sizeBytes * DISK_DIVISOR - availableBytes;
    if (missingBytes > 0) {
      long freeBytes = disk.getFreeBytes();
      availableBytes += Math.max(0, disk.freeSpace(freeBytes + missingBytes) - freeBytes);
    }
    return availableBytes / DISK_DIVISOR;
  }
}
