package dev.keymine.engine.shuffle.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.shuffle.protocol.StreamPlan;

/**
 * Selects the rows with a conflicting fingerprint. Such a fingerprint can belong to a heavy value,
 * so a sender keeps only a few rows for each of its first few right-hand-side values, which still
 * include a conflict if it has one.
 */
final class ConflictFilter {
  private static final int VALUES_PER_KEY = 4;
  private static final int ROWS_PER_VALUE = 4;

  private final StreamPlan.ConflictingFingerprints conflicts;
  private final LongIndex index;

  @GuardedBy("this")
  private final long[] values;

  @GuardedBy("this")
  private final byte[] rowCounts;

  @GuardedBy("this")
  private int totalRowCount;

  @GuardedBy("this")
  private boolean truncated;

  ConflictFilter(StreamPlan.ConflictingFingerprints conflicts) {
    this.conflicts = conflicts;
    index = new LongIndex(conflicts.keys());
    values = new long[conflicts.keys().length * VALUES_PER_KEY];
    rowCounts = new byte[values.length];
  }

  void apply(RowSelection selection) {
    long[] keys = selection.getKeys();
    boolean[] dropped = selection.getDropped();
    flagOtherKeys(keys, selection.getRowCount(), dropped);
    selection.removeDropped();
    long[] rhsValues = new long[selection.getRowCount()];
    conflicts.rhs().computeKeys(selection, rhsValues, null);
    synchronized (this) {
      for (int i = 0; i < rhsValues.length; i++) {
        dropped[i] = !admitRow(index.find(keys[i]), rhsValues[i]);
        truncated |= dropped[i];
      }
    }
    selection.removeDropped();
  }

  synchronized boolean isTruncated() {
    return truncated;
  }

  private void flagOtherKeys(long[] keys, int rowCount, boolean[] dropped) {
    for (int i = 0; i < rowCount; i++) {
      dropped[i] = index.find(keys[i]) < 0;
    }
  }

  @GuardedBy("this")
  private boolean admitRow(int keyIndex, long value) {
    for (int slot = keyIndex * VALUES_PER_KEY; slot < (keyIndex + 1) * VALUES_PER_KEY; slot++) {
      if (rowCounts[slot] == 0 || values[slot] == value) {
        if (rowCounts[slot] == ROWS_PER_VALUE || totalRowCount == conflicts.rowLimit()) {
          return false;
        }
        values[slot] = value;
        rowCounts[slot]++;
        totalRowCount++;
        return true;
      }
    }
    return false;
  }
}
