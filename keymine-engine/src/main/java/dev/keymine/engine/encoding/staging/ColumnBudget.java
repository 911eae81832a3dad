package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.runtime.MemoryPool;

/**
 * Counts the staged columns of all shards of a worker. Each has objects that cannot spill, however
 * few its rows are. Thread-safe.
 */
public final class ColumnBudget {
  /** The heap that a worker needs for each column, with the state of the run that encodes it. */
  public static final int HEAP_BYTES_PER_COLUMN = 4 << 10;

  /** What a worker can stage at a time. */
  public static final int MAX_COLUMN_COUNT =
      Math.clamp(MemoryBudget.ofHeap().totalBytes() / HEAP_BYTES_PER_COLUMN, 0, Integer.MAX_VALUE);

  /** A shard's own objects take as much heap as those of several columns. */
  private static final int MIN_COLUMNS_PER_SHARD = 3;

  /** The live heap of an idle worker. */
  private static final long BASE_HEAP_BYTES = 16 << 20;

  /**
   * Bounds the staged shards, their tables and the index of the encoded files together. The count
   * of those files depends on the values, so {@link #MAX_COLUMN_COUNT} cannot bound it.
   */
  static final long MAX_OBJECT_BYTES = computeMaxObjectBytes(MemoryBudget.ofHeap().totalBytes());

  /**
   * Bounds those objects and the pool's reservations together. With {@link #BASE_HEAP_BYTES}, it is
   * about the old generation.
   */
  private static final long MAX_TOTAL_BYTES = MAX_OBJECT_BYTES / 10 * 13;

  // By class histograms, with the state of the run that encodes the shard.
  private static final long STAGED_BYTES_PER_COLUMN = 800;
  private static final long STAGED_BYTES_PER_SHARD = 2500;

  /**
   * The objects of one staged column and of two encoded ones, by a class histogram: the run's own
   * output, and the earlier output that {@link #exceedsLimit} does not count.
   */
  private static final int OBJECT_BYTES_PER_COLUMN = 1536;

  /** A column in the cache keeps about 300 bytes of heap. */
  private static final int ENCODED_COLUMNS_PER_STAGED_COLUMN = 4;

  /** Fits the heap outside any pool. */
  private static final int UNRESERVED_BYTES = 1 << 20;

  /** The tables, dictionaries and lookups of a run need the rest of the pool. */
  private static final int POOL_DIVISOR = 4;

  /** Up to this fraction of the pool, the reservation displaces blocks, which can spill. */
  private static final int RECLAIMABLE_POOL_DIVISOR = 2;

  private final MemoryPool pool;

  @GuardedBy("this")
  private long columnCount;

  @GuardedBy("this")
  private long reservedBytes;

  ColumnBudget(MemoryPool pool) {
    this.pool = pool;
  }

  /** The minimum applies to heaps below 40 MiB. */
  private static long computeMaxObjectBytes(long heapBytes) {
    return Math.max((heapBytes - BASE_HEAP_BYTES) / 8 * 5, heapBytes / 8 * 3);
  }

  /** Returns {@link #MAX_TOTAL_BYTES}, scaled for a pool above the default size. */
  long computeMaxTotalBytes() {
    return Math.max(MAX_TOTAL_BYTES, (long) (1.25 * pool.getCapacityBytes()));
  }

  public static KeymineException createFailure(String workerId, long maxColumnCount) {
    return new KeymineException(
        ErrorCode.MEMORY_EXHAUSTED,
        "The staged and encoded shards in use on %s exceed the limit of %d columns"
            .formatted(workerId, maxColumnCount));
  }

  /**
   * Returns how much of {@link #MAX_COLUMN_COUNT} a shard with {@code columnCount} columns takes.
   */
  public static int countChargedColumns(int columnCount) {
    return columnCount == 0 ? 0 : Math.max(columnCount, MIN_COLUMNS_PER_SHARD);
  }

  /** Returns the heap of the staged shards, without their tables and blocks. */
  synchronized long estimateHeapBytes(int shardCount) {
    return estimateHeapBytes(shardCount, columnCount);
  }

  static long estimateHeapBytes(int shardCount, long columnCount) {
    return STAGED_BYTES_PER_COLUMN * columnCount + STAGED_BYTES_PER_SHARD * shardCount;
  }

  synchronized long getReservedBytes() {
    return reservedBytes;
  }

  synchronized boolean isExceeded(long encodedColumnCount) {
    return exceedsLimit(columnCount, encodedColumnCount);
  }

  /** The output of one run is a part of {@link #HEAP_BYTES_PER_COLUMN}, and so is not counted. */
  static boolean exceedsLimit(long stagedColumnCount, long encodedColumnCount) {
    long furtherCount = Math.max(0, encodedColumnCount - MAX_COLUMN_COUNT);
    return stagedColumnCount + furtherCount / ENCODED_COLUMNS_PER_STAGED_COLUMN > MAX_COLUMN_COUNT;
  }

  /**
   * Adds {@code difference} to the count, and reserves the objects in the pool if it has room. A
   * scan must work while other jobs hold the whole pool.
   */
  synchronized void changeCount(int difference) {
    columnCount += difference;
    long targetBytes =
        Math.clamp(
            columnCount * OBJECT_BYTES_PER_COLUMN - UNRESERVED_BYTES,
            0,
            pool.getCapacityBytes() / RECLAIMABLE_POOL_DIVISOR);
    if (targetBytes < reservedBytes) {
      pool.release(reservedBytes - targetBytes);
      reservedBytes = targetBytes;
    } else if (pool.tryReserve(targetBytes - reservedBytes)) {
      reservedBytes = targetBytes;
    }
  }

  /** Releases up to {@code bytes} of what is reserved beyond {@link #POOL_DIVISOR}. */
  synchronized void reclaimMemory(long bytes) {
    long releasedBytes = Math.min(bytes, reservedBytes - pool.getCapacityBytes() / POOL_DIVISOR);
    if (releasedBytes > 0) {
      pool.release(releasedBytes);
      reservedBytes -= releasedBytes;
    }
  }
}
