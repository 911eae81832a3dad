package dev.keymine.engine.encoding.staging;

import dev.keymine.engine.encoding.values.Words;
import dev.keymine.storage.spi.ColumnValues;
import dev.keymine.storage.spi.RowBatch;

/** Groups the rows of a block that are known to be equal, so that each group is looked up once. */
final class EqualRows {
  /** By row. */
  private final int[] groupIndexes;

  // By group.
  private final int[] starts;
  private final int[] lengths;

  private final long[] groupEntries;
  private int groupCount;

  EqualRows(int capacity) {
    groupIndexes = new int[capacity];
    starts = new int[capacity];
    lengths = new int[capacity];
    groupEntries = new long[capacity];
  }

  int getGroupCount() {
    return groupCount;
  }

  /** Returns the entries that the rows refer to, each once. */
  ColumnValues.Bytes findEntries(RowBatch.IndexedValues values, int count) {
    ColumnValues.Bytes entries = values.entries();
    int[] groupsByEntry = new int[entries.starts().length];
    int[] indexes = values.indexes();
    // No loop reads what it writes, so the rows of a frequent entry do not wait for each other.
    for (int i = 0; i < count; i++) {
      groupsByEntry[indexes[i]] = 1;
    }
    int foundCount = 0;
    for (int entry = 0; entry < groupsByEntry.length && foundCount < count; entry++) {
      int used = groupsByEntry[entry];
      groupsByEntry[entry] = foundCount;
      starts[foundCount] = entry;
      foundCount += used;
    }
    for (int i = 0; i < count; i++) {
      groupIndexes[i] = groupsByEntry[indexes[i]];
    }
    groupCount = foundCount;
    new RowBatch.IndexedValues(entries, starts).locateValues(starts, lengths, 0, foundCount);
    return new ColumnValues.Bytes(entries.data(), starts, lengths);
  }

  /**
   * Returns the first of each run of equal values. Comparing a long value is cheaper than finding
   * it.
   */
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
      groupIndexes[i] = run;
    }
    groupCount = run + 1;
    return new ColumnValues.Bytes(data, starts, lengths);
  }

  /** Turns one entry for each group into one for each of the {@code count} rows. */
  void expandGroups(long[] entries, int count) {
    System.arraycopy(entries, 0, groupEntries, 0, groupCount);
    for (int i = 0; i < count; i++) {
      entries[i] = groupEntries[groupIndexes[i]];
    }
  }
}
