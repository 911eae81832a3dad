package dev.keymine.testing.warehouse;

import dev.keymine.common.Futures;
import dev.keymine.testing.warehouse.values.Hashing;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches all rows of a table for two that violate an item. A hash table holds one row index for
 * each LHS value, and rows with equal hashes are computed again and compared by value.
 */
final class WitnessFinder {
  private static final int CHUNK_ROW_COUNT = 1024;
  private static final double MAX_LOAD_FACTOR = 0.7;

  /** Slots beyond the load factor, for the variance of the sizes of small hash ranges. */
  private static final int SPARE_SLOT_COUNT = 1024;

  record Witness(long firstRowIndex, long secondRowIndex) {}

  private final Table table;
  private final long rowCount;
  private final int threadCount;

  /** The number of passes over the table. Each takes one range of LHS hashes. */
  private final long rangeCount;

  /** The bits of a slot that hold a row index plus 1. The others are bits of the row's hash. */
  private final long rowMask;

  private final AtomicLongArray slots;
  private final AtomicLong nextRowIndex = new AtomicLong();
  private final AtomicReference<@Nullable Witness> witness = new AtomicReference<>();

  WitnessFinder(Table table, long rowCount, int threadCount, long memoryBytes) {
    this.table = table;
    this.rowCount = rowCount;
    this.threadCount = threadCount;
    long slotCount = (long) (rowCount / MAX_LOAD_FACTOR);
    rangeCount = Math.ceilDiv(slotCount, Math.min(memoryBytes / Long.BYTES, 1 << 30));
    rowMask = -1L >>> Long.numberOfLeadingZeros(rowCount);
    slots = new AtomicLongArray((int) (slotCount / rangeCount) + SPARE_SLOT_COUNT);
  }

  /**
   * Returns two rows that agree on {@code lhs} and differ in {@code rhs}, if there are any. NULL
   * equals NULL.
   *
   * @param rhs a column, or {@link ColumnSet#ROW_IDENTITY} for a key
   */
  Optional<Witness> findWitness(ColumnSet lhs, int rhs) {
    witness.set(null);
    for (long range = 0; range < rangeCount && witness.get() == null; range++) {
      for (int slot = 0; slot < slots.length(); slot++) {
        slots.setPlain(slot, 0);
      }
      nextRowIndex.set(0);
      long scannedRange = range;
      Futures.runForEach(
          IntStream.range(0, threadCount).boxed().toList(),
          threadCount,
          _ -> new RangeScanner(lhs, rhs).scanRange(scannedRange));
    }
    return Optional.ofNullable(witness.get());
  }

  /** The state of one thread. */
  private final class RangeScanner {
    private final int[] lhs;
    private final int rhs;
    private final BulkRows scannedRows;
    private final BulkRows storedRows;

    RangeScanner(ColumnSet lhs, int rhs) {
      this.lhs = lhs.toArray();
      this.rhs = rhs;
      ColumnSet columns = lhs.addColumn(rhs).removeColumn(ColumnSet.ROW_IDENTITY);
      scannedRows = new BulkRows(table.getSchema(), columns);
      storedRows = new BulkRows(table.getSchema(), columns);
    }

    void scanRange(long range) {
      long[] hashes = new long[CHUNK_ROW_COUNT];
      long[] rowIndexes = new long[CHUNK_ROW_COUNT];
      long[] entries = new long[CHUNK_ROW_COUNT];
      while (witness.get() == null) {
        long start = nextRowIndex.getAndAdd(CHUNK_ROW_COUNT);
        if (start >= rowCount) {
          return;
        }
        int count = 0;
        for (long row = start; row < Math.min(rowCount, start + CHUNK_ROW_COUNT); row++) {
          long hash = hashLhs(computeRow(scannedRows, row));
          if (Hashing.toRange(Hashing.mixBits(hash), rangeCount) == range) {
            hashes[count] = hash;
            rowIndexes[count++] = row;
          }
        }
        // A separate loop, so that the cache misses overlap.
        for (int i = 0; i < count; i++) {
          entries[i] = slots.get(selectSlot(hashes[i]));
        }
        for (int i = 0; i < count; i++) {
          insertRow(rowIndexes[i], hashes[i], entries[i]);
        }
      }
    }

    /** {@code entry} is an earlier content of the row's first slot. */
    private void insertRow(long rowIndex, long hash, long entry) {
      for (int slot = selectSlot(hash); ; entry = slots.get(slot)) {
        if (entry == 0) {
          entry = slots.compareAndExchange(slot, 0, (hash & ~rowMask) | (rowIndex + 1));
        }
        if (entry == 0
            || (((entry ^ hash) & ~rowMask) == 0 && compareRows((entry & rowMask) - 1, rowIndex))) {
          return;
        }
        slot = slot + 1 == slots.length() ? 0 : slot + 1;
      }
    }

    /** Returns whether the rows agree on the LHS, and records them if they are a witness. */
    private boolean compareRows(long storedIndex, long scannedIndex) {
      long[] stored = computeRow(storedRows, storedIndex);
      long[] scanned = computeRow(scannedRows, scannedIndex);
      for (int column : lhs) {
        if (stored[column] != scanned[column]) {
          return false;
        }
      }
      if (rhs == ColumnSet.ROW_IDENTITY || stored[rhs] != scanned[rhs]) {
        witness.set(new Witness(storedIndex, scannedIndex));
      }
      return true;
    }

    private long[] computeRow(BulkRows bulkRows, long rowIndex) {
      long[] plantedRow = table.findPlantedRow(rowIndex);
      return plantedRow == null ? bulkRows.computeRow(rowIndex) : plantedRow;
    }

    private long hashLhs(long[] row) {
      long hash = 0;
      for (int column : lhs) {
        hash += Hashing.hashValue(column, row[column]);
      }
      return hash;
    }

    private int selectSlot(long hash) {
      return (int) Hashing.toRange(hash, slots.length());
    }
  }
}
