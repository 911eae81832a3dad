package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.values.BitPacking;
import dev.keymine.engine.encoding.values.DigitTemplates;
import dev.keymine.engine.encoding.values.ValueBuffer;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.encoding.values.ValueTable;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.storage.spi.ColumnValues;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A bounded table of values or templates that all threads staging one column share. */
final class StagingTable {
  /**
   * A table may grow to this size, about 15 short values, even if the table budget is exhausted.
   */
  private static final int MIN_TABLE_BYTES = 768;

  /** The index of short values is built after this many lookups, and two more for each entry. */
  private static final int MIN_INDEXED_LOOKUP_COUNT = 256;

  private final ValueHasher hasher;
  private final long maxBytes;
  private final ValueBuffer entries;
  private final MemoryAccount memory;
  private final BooleanSupplier budgetExhausted;
  private final AtomicLong tableLookupCount = new AtomicLong();
  private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock();

  /** Null once the table is full or sealed. */
  @GuardedBy("lock")
  private @Nullable ValueTable table;

  // Written under the write lock.
  private volatile ShortValueIndex shortValues = ShortValueIndex.EMPTY;
  private volatile int size = 1;

  StagingTable(
      ValueHasher hasher, long maxBytes, MemoryAccount memory, BooleanSupplier budgetExhausted) {
    this.hasher = hasher;
    this.memory = memory;
    this.budgetExhausted = budgetExhausted;
    this.maxBytes = maxBytes;
    table = new ValueTable(hasher, maxBytes, memory::reserve);
    entries = table.getEntries();
  }

  /** Returns the entries. They may be read once staging has ended. */
  ValueBuffer getEntries() {
    return entries;
  }

  /** Returns a count above every index that a successful lookup has returned. */
  int getSize() {
    return size;
  }

  /** Writes {@code buffers.indexes}, adding new values, and returns whether they all fit. */
  boolean addValues(ColumnValues.Bytes values, int count, int maxLength, StagingBuffers buffers) {
    ShortValueIndex index = shortValues;
    int missCount;
    if (index.canFind(maxLength)) {
      buffers.planes.load(values, count, maxLength);
      long union = index.findAll(values.lengths(), count, buffers);
      missCount = listMissedRows(union, count, buffers);
      if (missCount == 0) {
        return true;
      }
    } else {
      missCount = buffers.listPresentRows(values.lengths(), count);
    }
    return addMissed(buffers.selectMissed(values, missCount), missCount, count, buffers);
  }

  /** As {@link #addValues}, for the values' templates. It writes {@code buffers.numbers} too. */
  boolean addTemplates(
      ColumnValues.Bytes values, int count, int maxLength, StagingBuffers buffers) {
    ShortValueIndex index = shortValues;
    if (maxLength > DigitTemplates.MAX_DIGIT_COUNT || !index.canFind(maxLength)) {
      DigitTemplates.splitAll(values, count, buffers.templates, buffers.numbers);
      return addValues(buffers.templates.getValues(), count, maxLength, buffers);
    }
    buffers.planes.load(values, count, maxLength);
    DigitTemplates.splitPlanes(buffers.planes, count, buffers.numbers, buffers.scratch);
    long union = index.findAll(values.lengths(), count, buffers);
    int missCount = listMissedRows(union, count, buffers);
    if (missCount == 0) {
      return true;
    }
    DigitTemplates.splitAll(
        buffers.selectMissed(values, missCount), missCount, buffers.templates, buffers.scratch);
    return addMissed(buffers.templates.getValues(), missCount, count, buffers);
  }

  private static int listMissedRows(long indexUnion, int count, StagingBuffers buffers) {
    buffers.setIndexRange(0, BitPacking.chooseWidth(indexUnion));
    return indexUnion < 0 ? buffers.listMissedRows(count) : 0;
  }

  private boolean addMissed(
      ColumnValues.Bytes missed, int missCount, int rowCount, StagingBuffers buffers) {
    if (!shortValues.findDisplaced(missed, missCount, buffers.missedIndexes)
        && !addToTable(missed, missCount, buffers)) {
      return false;
    }
    buffers.storeMissedIndexes(missCount);
    buffers.computeIndexRange(rowCount);
    return true;
  }

  private boolean addToTable(ColumnValues.Bytes missed, int missCount, StagingBuffers buffers) {
    hasher.hashAll(missed, missCount, buffers.missedHashes);
    boolean complete;
    lock.readLock().lock();
    try {
      if (table == null) {
        return false;
      }
      complete = table.findAll(missed, missCount, buffers.missedHashes, buffers.missedIndexes);
    } finally {
      lock.readLock().unlock();
    }
    boolean indexOutdated =
        tableLookupCount.addAndGet(missCount) > MIN_INDEXED_LOOKUP_COUNT + 2L * size
            && (!complete
                || shortValues.entryCount() < Math.min(size, ShortValueIndex.MAX_ENTRY_COUNT));
    if (complete && (!indexOutdated || budgetExhausted.getAsBoolean())) {
      return true;
    }
    return update(missed, missCount, indexOutdated, buffers);
  }

  private boolean update(
      ColumnValues.Bytes missed, int missCount, boolean indexOutdated, StagingBuffers buffers) {
    lock.writeLock().lock();
    try {
      long limitBytes =
          budgetExhausted.getAsBoolean() ? Math.min(maxBytes, MIN_TABLE_BYTES) : maxBytes;
      boolean added =
          table != null
              && table.addAbsent(
                  missed, missCount, buffers.missedHashes, buffers.missedIndexes, limitBytes);
      if (!added) {
        seal();
        return false;
      }
      size = entries.getCount();
      if (indexOutdated) {
        shortValues = shortValues.withEntries(entries, maxBytes, memory::reserve);
      }
      return true;
    } catch (KeymineException e) {
      if (e.getCode() != ErrorCode.MEMORY_EXHAUSTED) {
        throw e;
      }
      // The column continues in a form that needs no table.
      seal();
      return false;
    } finally {
      lock.writeLock().unlock();
    }
  }

  /** Seals the table after the scan, and frees its spare capacity and any refused batch. */
  void finishStaging() {
    seal();
    memory.release(entries.truncateValues(size, ValueTable.INITIAL_ENTRY_CAPACITY));
  }

  /** Refuses values from now on, and frees everything but the entries. */
  void seal() {
    lock.writeLock().lock();
    try {
      if (table != null) {
        memory.release(shortValues.getSizeBytes() + table.getReservedSlotBytes());
        shortValues = ShortValueIndex.EMPTY;
        table = null;
      }
    } finally {
      lock.writeLock().unlock();
    }
  }
}
