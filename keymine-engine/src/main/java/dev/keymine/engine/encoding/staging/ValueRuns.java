package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;

/**
 * The runs of equal adjacent values in a block. Comparing a long value is cheaper than finding it.
 */
final class ValueRuns {
  /** By row. */
  private final int[] runIndexes;

  // By run.
  private final int[] starts;
  private final int[] lengths;

  private int runCount;

  ValueRuns(int capacity) {
    runIndexes = new int[capacity];
    starts = new int[capacity];
    lengths = new int[capacity];
  }

  int getRunCount() {
    return runCount;
  }

  /** Returns the first value of each run. */
  ColumnValues.Bytes findRuns(ColumnValues.Bytes values, int count) {
    byte[] data = values.data();
    int run = -1;
    for (int i = 0; i < count; i++) {
      int length = values.lengths()[i];
      int start = Words.getReadableStart(values.starts()[i], length);
      if (run < 0
          || length != lengths[run]
          || (length > 0 && !Words.areEqual(data, start, data, starts[run], length))) {
        starts[++run] = start;
        lengths[run] = length;
      }
      runIndexes[i] = run;
    }
    runCount = run + 1;
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  /** Turns one entry for each run into one for each of the {@code count} rows. */
  void expandRuns(long[] entries, int count) {
    for (int i = count - 1; i >= 0; i--) {
      entries[i] = entries[runIndexes[i]];
    }
  }
}
