package dev.keymine.server.http;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.eclipse.jetty.http.HttpStatus;

/**
 * Divides the heap for large results among users. A listing holds its memory for as long as its
 * client reads, so one user's listings together get at most half of what the other users leave.
 * Once half of the capacity is reserved, each further listing gets only a small share of it.
 */
final class ResultMemory {
  /** A listing with less than it requested runs in several passes, down to this size. */
  static final long MIN_LISTING_BYTES = 16 << 20;

  /** Halving alone would leave less than {@link #MIN_LISTING_BYTES} after about six users. */
  private static final int CONTENDED_SHARE_COUNT = 32;

  /** Smaller requests reserve nothing. */
  private static final long MIN_RESERVATION_BYTES = 1 << 20;

  private final long capacityBytes;
  private final Duration timeout;

  @GuardedBy("this")
  private final Map<String, Long> bytesByUser = new HashMap<>();

  @GuardedBy("this")
  private long reservedBytes;

  /** Reserved memory, which {@link #close} releases. */
  record Reservation(long sizeBytes, Runnable release) implements AutoCloseable {
    @Override
    public void close() {
      release.run();
    }
  }

  ResultMemory(long capacityBytes, Duration timeout) {
    this.capacityBytes = capacityBytes;
    this.timeout = timeout;
  }

  /** Reserves up to {@code requestedBytes}, or throws status 429 after the timeout. */
  Reservation reserveForListing(String userName, long requestedBytes) {
    return reserveBytes(
        userName,
        Math.min(requestedBytes, MIN_LISTING_BYTES),
        requestedBytes,
        () -> countListingBytes(userName));
  }

  /** Returns the most that the next listing of {@code userName} may reserve. */
  private synchronized long countListingBytes(String userName) {
    long ownBytes = bytesByUser.getOrDefault(userName, 0L);
    long userLimitBytes = (capacityBytes - (reservedBytes - ownBytes)) / 2 - ownBytes;
    long shareBytes = Math.max(MIN_LISTING_BYTES, capacityBytes / CONTENDED_SHARE_COUNT);
    return Math.min(userLimitBytes, Math.max(shareBytes, capacityBytes / 2 - reservedBytes));
  }

  /**
   * Reserves memory for a listing that cannot run with less. A user's only listing may exceed the
   * share, since it could otherwise not start beside another user's.
   */
  Reservation reserveForLongRows(String userName, long requestedBytes) {
    long sizeBytes = Math.min(requestedBytes, capacityBytes / 2);
    return reserveBytes(userName, sizeBytes, sizeBytes, () -> countLongRowBytes(userName));
  }

  private synchronized long countLongRowBytes(String userName) {
    return bytesByUser.containsKey(userName) ? countListingBytes(userName) : countFreeBytes();
  }

  private synchronized long countFreeBytes() {
    return capacityBytes - reservedBytes;
  }

  /** Reserves memory that is released before the response is sent. */
  Reservation reserveForComparison(String userName, long requestedBytes) {
    long sizeBytes = Math.min(requestedBytes, capacityBytes / 2);
    return reserveBytes(userName, sizeBytes, sizeBytes, this::countFreeBytes);
  }

  private synchronized Reservation reserveBytes(
      String userName, long minBytes, long maxBytes, LongSupplier availableBytes) {
    if (maxBytes < MIN_RESERVATION_BYTES) {
      return new Reservation(maxBytes, () -> {});
    }
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (availableBytes.getAsLong() < Math.min(minBytes, capacityBytes / 2)) {
      long remainingNanos = deadlineNanos - System.nanoTime();
      if (remainingNanos <= 0) {
        throw new HttpException(
            HttpStatus.TOO_MANY_REQUESTS_429,
            ErrorCode.UNAVAILABLE,
            "Other listings of large results use the coordinator's memory; retry, or download the result file");
      }
      try {
        TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
      } catch (InterruptedException interrupt) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(interrupt);
      }
    }
    long sizeBytes = Math.min(maxBytes, availableBytes.getAsLong());
    addBytes(userName, sizeBytes);
    return new Reservation(sizeBytes, () -> addBytes(userName, -sizeBytes));
  }

  private synchronized void addBytes(String userName, long deltaBytes) {
    reservedBytes += deltaBytes;
    bytesByUser.merge(userName, deltaBytes, Long::sum);
    bytesByUser.remove(userName, 0L);
    notifyAll();
  }
}
