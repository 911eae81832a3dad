package dev.keymine.engine.snapshot;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The rows of a {@link ReadRow}, of which it drops the last ones whenever their values exceed its
 * {@code maxBytes}. The first row is never dropped. Thread-safe.
 */
final class RowBudget {
  private static final byte[] UNREAD_ROW = new byte[0];

  private final long maxBytes;

  @GuardedBy("this")
  private final List<byte[]> rows;

  @GuardedBy("this")
  private final long[] rowBytes;

  @GuardedBy("this")
  private long totalBytes;

  RowBudget(int rowCount, long maxBytes) {
    this.maxBytes = maxBytes;
    rows = new ArrayList<>(Collections.nCopies(rowCount, UNREAD_ROW));
    rowBytes = new long[rowCount];
  }

  /**
   * Counts the first {@code count} of {@code valueBytes} for the rows from {@code firstIndex} on,
   * and returns the number of rows that remain.
   */
  synchronized int addValues(int firstIndex, int[] valueBytes, int count) {
    for (int i = 0; i < count && firstIndex + i < rows.size(); i++) {
      rowBytes[firstIndex + i] += valueBytes[i];
      totalBytes += valueBytes[i];
    }
    while (totalBytes > maxBytes && rows.size() > 1) {
      rows.removeLast();
      totalBytes -= rowBytes[rows.size()];
    }
    return rows.size();
  }

  /** Stores the encoded rows from {@code firstIndex} on, except those that were dropped. */
  synchronized void setRows(int firstIndex, List<byte[]> encodedRows) {
    for (int i = 0; i < encodedRows.size() && firstIndex + i < rows.size(); i++) {
      rows.set(firstIndex + i, encodedRows.get(i));
    }
  }

  synchronized int getRowCount() {
    return rows.size();
  }

  synchronized List<byte[]> listRows() {
    return List.copyOf(rows);
  }
}
