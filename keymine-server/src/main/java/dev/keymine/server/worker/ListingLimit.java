package dev.keymine.server.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.storage.file.SharedDisk;
import java.util.OptionalLong;

/**
 * The largest size of one listing: a share of the disk space that was free at its start, or that
 * was evicted for it since. Thread-safe.
 */
final class ListingLimit {
  /** A listing is on the disk twice while it is sorted, and must leave space for other jobs. */
  private static final int DISK_DIVISOR = 3;

  private final SharedDisk disk;

  /** Empty until the free space could be measured. */
  @GuardedBy("this")
  private OptionalLong availableBytes;

  ListingLimit(SharedDisk disk) {
    this.disk = disk;
    availableBytes = disk.getFreeBytes();
  }

  /**
   * Returns the limit, after raising it to {@code sizeBytes} if eviction allows that. While the
   * free space is unknown, any {@code sizeBytes} is allowed.
   */
  synchronized long raiseLimit(long sizeBytes) {
    long requiredBytes = sizeBytes * DISK_DIVISOR;
    return requiredBytes > availableBytes.orElse(0) && !tryUpdateAvailableBytes(requiredBytes)
        ? sizeBytes
        : availableBytes.orElse(0) / DISK_DIVISOR;
  }

  /** Evicts for {@code requiredBytes}. Returns false if the free space cannot be measured. */
  @GuardedBy("this")
  private boolean tryUpdateAvailableBytes(long requiredBytes) {
    OptionalLong before = disk.getFreeBytes();
    if (before.isEmpty()) {
      return false;
    }
    long freeBytes = before.getAsLong();
    long knownBytes = availableBytes.orElse(freeBytes);
    OptionalLong after = disk.freeSpace(freeBytes + requiredBytes - knownBytes);
    availableBytes = OptionalLong.of(knownBytes + Math.max(0, after.orElse(freeBytes) - freeBytes));
    return after.isPresent();
  }
}
