package dev.keymine.engine.rule.discovery;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Refines groups by lists of columns, and reuses the prefix that a list shares with the last one.
 */
final class PrefixGroups {
  private final GroupSample sample;
  private final int[] counters;

  /** Element {@code i} has the groups of the first {@code i} of {@link #lastColumns}. */
  private final List<RowGroups> stack = new ArrayList<>();

  private int[] lastColumns = new int[0];
  private double pairCount;

  /** {@code counters} is as for {@link RowGroups#refineGroups(int[], int[])}. */
  PrefixGroups(GroupSample sample, RowGroups groups, int[] counters) {
    this.sample = sample;
    this.counters = counters;
    stack.add(groups);
    pairCount = groups.countPairs();
  }

  /** Returns the groups refined by {@code columns}, which must not change afterwards. */
  RowGroups refineGroups(int[] columns) {
    int sharedCount = Arrays.mismatch(columns, lastColumns);
    if (sharedCount >= 0) {
      stack.subList(sharedCount + 1, stack.size()).clear();
      for (int i = sharedCount; i < columns.length; i++) {
        stack.add(stack.getLast().refineGroups(sample.getIds(columns[i]), counters));
      }
      pairCount = stack.getLast().countPairs();
    }
    lastColumns = columns;
    return stack.getLast();
  }

  /** Returns the pairs within the last result of {@link #refineGroups}. */
  double getPairCount() {
    return pairCount;
  }
}
