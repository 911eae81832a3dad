package dev.keymine.engine.snapshot;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link ReadRow}, of which it drops the last ones whenever their values exceed its
 * {@code maxBytes} and {@code maxSpoolBytes}. The first row is never dropped. Thread-safe.
 */
final class RowBudget {
  private final long maxBytes;

  @GuardedBy("this")
  private final RowSpool spool;

  @GuardedBy("this")
  private final NavigableMap<Integer, ReadRow.Block> blocksByFirstIndex = new TreeMap<>();

  @GuardedBy("this")
  private final int[] rowBytes;

  @GuardedBy("this")
  private int rowCount;

  @GuardedBy("this")
  private long totalBytes;

  RowBudget(ReadRow request, RowSpool spool) {
    maxBytes = Math.addExact(request.maxBytes(), request.maxSpoolBytes());
    this.spool = spool;
    rowCount = request.rowIndexes().length;
    rowBytes = new int[rowCount];
  }

  /**
   * Counts the first {@code count} of {@code valueBytes} for the rows from {@code firstIndex} on,
   * and returns the number of rows that remain.
   */
  synchronized int addValues(int firstIndex, int[] valueBytes, int count) {
    int keptCount = Math.min(count, rowCount - firstIndex);
    long addedBytes = 0;
    for (int i = 0; i < keptCount; i++) {
      rowBytes[firstIndex + i] = Math.addExact(rowBytes[firstIndex + i], valueBytes[i]);
      addedBytes += valueBytes[i];
    }
    totalBytes += addedBytes;
    while (totalBytes > maxBytes && rowCount > 1) {
      totalBytes -= rowBytes[--rowCount];
      blocksByFirstIndex.remove(rowCount);
    }
    return rowCount;
  }

  /**
   * Returns the sizes of the rows from {@code firstIndex} to at most {@code endIndex} that reach
   * {@code blockBytes}, without those that were dropped.
   */
  synchronized int[] measureBlock(int firstIndex, int endIndex, int blockBytes) {
    int index = firstIndex;
    for (long sizeBytes = 0; index < Math.min(endIndex, rowCount) && sizeBytes < blockBytes; ) {
      sizeBytes += rowBytes[index++];
    }
    return Arrays.copyOfRange(rowBytes, firstIndex, index);
  }

  /**
   * Stores the rows from {@code firstIndex} on, unless all were dropped. With a spool, blocks must
   * arrive in order, as those of a CSV file do.
   */
  synchronized void addBlock(int firstIndex, ReadRow.Block block) {
    if (firstIndex >= rowCount) {
      return;
    }
    if (!spool.exceedsReply(block)) {
      blocksByFirstIndex.put(firstIndex, block);
    } else if (!spool.tryAddBlock(block)) {
      rowCount = firstIndex;
    }
  }

  synchronized int getRowCount() {
    return rowCount;
  }

  synchronized ReadRow.@Nullable Spool publishSpool() {
    return spool.publishRows();
  }

  synchronized List<ReadRow.Block> listBlocks() {
    return List.copyOf(blocksByFirstIndex.values());
  }
}
