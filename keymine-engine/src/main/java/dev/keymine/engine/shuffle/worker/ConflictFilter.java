package dev.keymine.engine.shuffle.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Hashes;
import dev.keymine.engine.shuffle.protocol.StreamPlan;

/**
 * Selects the rows with a conflicting fingerprint. Such a fingerprint can belong to a heavy value,
 * so a sender keeps only a few rows for each of its first few right-hand-side values, which still
 * include a conflict if it has one.
 */
final class ConflictFilter {
  private static final int MIN_VALUES_PER_KEY = 4;

  /** Few keys share this many values, which then refute many columns of a wide RHS at once. */
  private static final int MIN_VALUE_COUNT = 256;

  private static final int ROWS_PER_VALUE = 4;

  private final StreamPlan.ConflictingFingerprints conflicts;
  private final LongIndex index;
  private final int valuesPerKey;

  /** A bit for the hash of each key. Unlike the index, it fits the CPU cache. */
  private final long[] bitmap;

  private final int bitmapShift;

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
    valuesPerKey =
        Math.max(MIN_VALUES_PER_KEY, MIN_VALUE_COUNT / Math.max(1, conflicts.keys().length));
    values = new long[conflicts.keys().length * valuesPerKey];
    rowCounts = new byte[values.length];
    bitmap = new long[2 * Integer.highestOneBit(conflicts.keys().length + 512)];
    bitmapShift = Long.numberOfLeadingZeros((long) bitmap.length * Long.SIZE - 1);
    for (long key : conflicts.keys()) {
      bitmap[getBitIndex(key) >>> 6] |= 1L << getBitIndex(key);
    }
  }

  void apply(RowSelection selection) {
    long[] keys = selection.getKeys();
    boolean[] dropped = selection.getDropped();
    selection.retainKeys(this::containsKey);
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

  private boolean containsKey(long key) {
    int bit = getBitIndex(key);
    return (bitmap[bit >>> 6] >>> bit & 1) != 0 && index.find(key) >= 0;
  }

  private int getBitIndex(long key) {
    return (int) ((key * Hashes.MULTIPLIER) >>> bitmapShift);
  }

  @GuardedBy("this")
  private boolean admitRow(int keyIndex, long value) {
    for (int slot = keyIndex * valuesPerKey; slot < (keyIndex + 1) * valuesPerKey; slot++) {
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
