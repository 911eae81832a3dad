package dev.keymine.engine.validation.group;

import java.util.Arrays;

/** A stripped partition: groups of two or more records, named by their start offsets. Reusable. */
public final class Groups {
  public int[] rows = {};
  public int[] ends = {};
  public int count;

  /** Returns one group of the first {@code rowCount} records of an array. */
  public static Groups createSingle(int rowCount, int wordCount) {
    int[] rows = new int[rowCount];
    for (int i = 0; i < rowCount; i++) {
      rows[i] = i * wordCount;
    }
    return createSingle(rows);
  }

  public static Groups createSingle(int[] rows) {
    Groups groups = new Groups();
    groups.rows = rows;
    groups.ends = new int[] {groups.rows.length};
    groups.count = groups.rows.length > 1 ? 1 : 0;
    return groups;
  }

  public int getStart(int group) {
    return group == 0 ? 0 : ends[group - 1];
  }

  public int getSize(int group) {
    return ends[group] - getStart(group);
  }

  public long countPairs() {
    long pairCount = 0;
    for (int group = 0; group < count; group++) {
      pairCount += getSize(group) * (getSize(group) - 1L) / 2;
    }
    return pairCount;
  }

  public int getRowCount() {
    return getStart(count);
  }

  /** Appends {@code source[start..end)} as one group. */
  public void addGroup(int[] source, int start, int end) {
    int position = getRowCount();
    ensureCapacity(position + end - start);
    System.arraycopy(source, start, rows, position, end - start);
    ends[count++] = position + end - start;
  }

  public void ensureCapacity(int rowCount) {
    if (rows.length < rowCount) {
      rows = Arrays.copyOf(rows, Math.max(rowCount, 2 * rows.length));
      ends = Arrays.copyOf(ends, rows.length / 2);
    }
  }
}
