package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.storage.spi.ColumnValues;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;

/** A bounded table of values or templates that all threads staging one column share. */
final class StagingTable {
  /** A table below this size may grow even if the worker's table budget is exhausted. */
  private static final int MIN_SIZE = 16;

  private final ValueHasher hasher;
  private final LongConsumer memory;
  private final BooleanSupplier budgetExhausted;
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  @GuardedBy("lock")
  private final ValueTable table;

  // Written under the write lock.
  private volatile ShortValueIndex shortValues = ShortValueIndex.EMPTY;
  private volatile int size = 1;

  @GuardedBy("lock")
  private boolean full;

  StagingTable(
      ValueHasher hasher, long maxBytes, LongConsumer memory, BooleanSupplier budgetExhausted) {
    this.hasher = hasher;
    this.budgetExhausted = budgetExhausted;
    table = new ValueTable(hasher, maxBytes, memory);
    this.memory = memory;
  }

  /** Returns the entries. They may be read once staging has ended. */
  ValueBuffer getEntries() {
    return table.getEntries();
  }

  /** Looks up {@code buffers.planes} as {@link ShortValueIndex#findAll} does. */
  int findShort(int[] lengths, int count, StagingBuffers buffers) {
    return shortValues.findAll(lengths, count, buffers);
  }

  /** Returns a count above every index that a successful lookup has returned. */
  int getSize() {
    return size;
  }

  /** Writes the indexes of the missed rows, adding new values, and returns whether they all fit. */
  boolean addMissed(ColumnValues.Bytes missed, int missCount, StagingBuffers buffers) {
    hasher.hashAll(missed, missCount, buffers.missedHashes);
    boolean complete;
    lock.readLock().lock();
    try {
      complete = table.findAll(missed, missCount, buffers.missedHashes, buffers.missedIndexes);
    } finally {
      lock.readLock().unlock();
    }
    if (!complete && !addAbsent(missed, missCount, buffers)) {
      return false;
    }
    buffers.storeMissedIndexes(missCount);
    return true;
  }

  private boolean addAbsent(ColumnValues.Bytes missed, int missCount, StagingBuffers buffers) {
    lock.writeLock().lock();
    try {
      full =
          full
              || (table.getSize() >= MIN_SIZE && budgetExhausted.getAsBoolean())
              || !table.addAbsent(missed, missCount, buffers.missedHashes, buffers.missedIndexes);
      size = table.getSize();
      if (!full) {
        shortValues = shortValues.withEntries(table.getEntries(), hasher, memory);
      }
      return !full;
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.MEMORY_EXHAUSTED) {
        throw e;
      }
      // The column continues in a form that needs no table.
      full = true;
      size = table.getSize();
      return false;
    } finally {
      lock.writeLock().unlock();
    }
  }
}
