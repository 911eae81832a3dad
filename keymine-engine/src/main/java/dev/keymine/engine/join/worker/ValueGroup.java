package dev.keymine.engine.join.worker;

/** One distinct value on a reducer, with its rows in each key. The object is reused. */
final class ValueGroup {
  /** By key index; 0 for a key that lacks the value. */
  final long[] rowCounts;

  /** Starts with the {@link #keyCount} keys that have the value. */
  final int[] keyIndexes;

  int keyCount;
  byte[] data = {};
  int start;
  int length;

  ValueGroup(int totalKeyCount) {
    rowCounts = new long[totalKeyCount];
    keyIndexes = new int[totalKeyCount];
  }

  void addRows(int keyIndex, long rowCount) {
    if (rowCounts[keyIndex] == 0) {
      keyIndexes[keyCount++] = keyIndex;
    }
    rowCounts[keyIndex] += rowCount;
  }

  void clear() {
    while (keyCount > 0) {
      rowCounts[keyIndexes[--keyCount]] = 0;
    }
  }
}
