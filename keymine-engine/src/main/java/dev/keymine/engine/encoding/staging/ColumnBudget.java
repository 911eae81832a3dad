package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.runtime.MemoryPool;

/**
 * Counts the staged columns of all shards of a worker. Each has objects that cannot spill, however
 * few its rows are. Thread-safe.
 */
public final class ColumnBudget {
  /** The heap that a worker needs for each column, with the state of the run that encodes it. */
  public static final int HEAP_BYTES_PER_COLUMN = 4 << 10;

  /** What a worker can stage at a time. */
  public static final long MAX_COLUMN_COUNT =
      Runtime.getRuntime().maxMemory() / HEAP_BYTES_PER_COLUMN;

  /** The objects of one staged column, by a class histogram. */
  private static final int OBJECT_BYTES_PER_COLUMN = 1536;

  /** A column in the cache keeps about 500 bytes of heap. */
  private static final int ENCODED_COLUMNS_PER_STAGED_COLUMN = 4;

  /** Fits the heap outside any pool. */
  private static final int UNRESERVED_BYTES = 1 << 20;

  /** The tables, dictionaries and lookups of a run need the rest of the pool. */
  private static final int POOL_DIVISOR = 4;

  private final MemoryPool pool;

  @GuardedBy("this")
  private long columnCount;

  @GuardedBy("this")
  private long reservedBytes;

  ColumnBudget(MemoryPool pool) {
    this.pool = pool;
  }

  /** The output of one run is a part of {@link #HEAP_BYTES_PER_COLUMN}, and so is not counted. */
  synchronized boolean isExceeded(long encodedColumnCount) {
    long furtherCount = Math.max(0, encodedColumnCount - MAX_COLUMN_COUNT);
    return columnCount + furtherCount / ENCODED_COLUMNS_PER_STAGED_COLUMN > MAX_COLUMN_COUNT;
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
            pool.getCapacityBytes() / POOL_DIVISOR);
    if (targetBytes < reservedBytes) {
      pool.release(reservedBytes - targetBytes);
      reservedBytes = targetBytes;
    } else if (pool.tryReserve(targetBytes - reservedBytes)) {
      reservedBytes = targetBytes;
    }
  }
}
