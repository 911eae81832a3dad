package dev.keymine.engine.rule.discovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** Groups rows by lists of columns, and reuses the prefix that a list shares with the last one. */
final class PrefixGroups {
  private final GroupSample sample;

  /** Element {@code i} has the groups of the first {@code i} of {@link #lastColumns}. */
  private final List<RowGroups> stack = new ArrayList<>();

  private int[] lastColumns = new int[0];

  PrefixGroups(GroupSample sample, RowGroups rows) {
    this.sample = sample;
    stack.add(rows);
  }

  RowGroups groupRows(int[] columns) {
    int mismatchIndex = Arrays.mismatch(columns, lastColumns);
    int sharedCount = mismatchIndex < 0 ? columns.length : mismatchIndex;
    stack.subList(sharedCount + 1, stack.size()).clear();
    for (int i = sharedCount; i < columns.length; i++) {
      stack.add(stack.getLast().refineGroups(sample.getIds(columns[i])));
    }
    lastColumns = columns;
    return stack.getLast();
  }
}
