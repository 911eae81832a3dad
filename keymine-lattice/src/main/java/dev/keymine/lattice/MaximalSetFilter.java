package dev.keymine.lattice;

import dev.keymine.common.Compute;
import java.util.Arrays;

/**
 * Removes agree sets that refute nothing that their proper supersets do not refute: a set is kept
 * if, for some right-hand side that it lacks, it is maximal among the sets that lack it.
 */
public final class MaximalSetFilter {
  private static final int MAX_DIRECT_QUERY_COUNT = 3;
  private static final int MAX_DIRECT_TARGET_COUNT = 24;
  private static final int MIN_FORK_QUERY_COUNT = 1024;

  private final long[][] sets;
  private final long[] rhs;
  private final boolean[] redundant;
  private final Compute.TaskGroup tasks;

  private MaximalSetFilter(long[][] sets, ColumnSet rhs, Compute compute) {
    this.sets = sets;
    this.rhs = rhs.words();
    this.redundant = new boolean[sets[0].length];
    this.tasks = compute.createGroup();
  }

  /**
   * Returns the members of the distinct {@code sets} that are maximal for some bit of {@code rhs}.
   */
  public static long[][] retainMaximal(long[][] sets, ColumnSet rhs, Compute compute) {
    int count = sets[0].length;
    if (count < 2) {
      return sets;
    }
    MaximalSetFilter filter = new MaximalSetFilter(sets, rhs, compute);
    int[] queries = new int[count];
    Arrays.setAll(queries, i -> i);
    filter.tasks.submit(() -> filter.markRedundant(queries, sets, count, sets.length * Long.SIZE));
    filter.tasks.await();
    long[][] result = new long[sets.length][];
    for (int w = 0; w < sets.length; w++) {
      long[] kept = new long[count];
      int keptCount = 0;
      for (int i = 0; i < count; i++) {
        kept[keptCount] = sets[w][i];
        keptCount += filter.redundant[i] ? 0 : 1;
      }
      result[w] = Arrays.copyOf(kept, keptCount);
    }
    return result;
  }

  /**
   * The queries have the same members from {@code bitLimit} up, and the targets are the sets that
   * contain those. Splitting on the highest bits first removes most targets, because they are
   * rarest.
   */
  private void markRedundant(int[] queries, long[][] targets, int targetCount, int bitLimit) {
    if (queries.length <= MAX_DIRECT_QUERY_COUNT
        || targetCount <= MAX_DIRECT_TARGET_COUNT
        || bitLimit == 0) {
      for (int query : queries) {
        redundant[query] = isRedundant(query, targets, targetCount);
      }
      return;
    }
    int[] counts = new int[bitLimit];
    for (int query : queries) {
      counts[findNextBit(query, bitLimit)]++;
    }
    int[][] groups = new int[bitLimit][];
    for (int query : queries) {
      int bit = findNextBit(query, bitLimit);
      if (groups[bit] == null) {
        groups[bit] = new int[counts[bit]];
      }
      groups[bit][--counts[bit]] = query;
    }
    long[][] scratch = new long[sets.length][targetCount + 1];
    for (int i = 0; i < bitLimit; i++) {
      int bit = i;
      int[] group = groups[bit];
      if (group != null && group.length >= MIN_FORK_QUERY_COUNT) {
        tasks.fork(() ->
            visitPartition(
                group, targets, targetCount, bit, new long[sets.length][targetCount + 1]));
      } else if (group != null) {
        visitPartition(group, targets, targetCount, bit, scratch);
      }
    }
  }

  private void visitPartition(
      int[] queries, long[][] targets, int targetCount, int bit, long[][] scratch) {
    if (bit == ItemBlock.KEY_BIT || queries.length == 1) {
      markRedundant(queries, targets, targetCount, 0);
    } else if (queries.length >= MIN_FORK_QUERY_COUNT) {
      // Forked tasks outlive this call, so they get an array of their own.
      SetList matching = new SetList(sets.length);
      matching.addAll(scratch, SetList.copyMatching(targets, 0, targetCount, bit, 1, scratch, 0));
      markRedundant(queries, matching.getWords(), matching.size(), bit);
    } else {
      markRedundant(
          queries, scratch, SetList.copyMatching(targets, 0, targetCount, bit, 1, scratch, 0), bit);
    }
  }

  /** Returns the highest member below {@code bitLimit}, or the key bit, which no agree set has. */
  private int findNextBit(int query, int bitLimit) {
    for (int w = (bitLimit - 1) >>> 6; w >= 0; w--) {
      long word = sets[w][query] & ColumnSet.maskBelow(bitLimit, w);
      if (word != 0) {
        return w * Long.SIZE + 63 - Long.numberOfLeadingZeros(word);
      }
    }
    return ItemBlock.KEY_BIT;
  }

  private boolean isRedundant(int query, long[][] targets, int targetCount) {
    long[] set = ColumnSet.read(sets, query).words();
    long[] uniquelyRefuted = new long[set.length];
    for (int w = 0; w < set.length; w++) {
      uniquelyRefuted[w] = rhs[w] & ~set[w];
    }
    long firstWord = set[0];
    long[] firstWords = targets[0];
    for (int i = 0; i < targetCount; i++) {
      if ((firstWord & ~firstWords[i]) == 0
          && isProperSuperset(targets, i, set)
          && !SetList.retainMembers(targets, i, uniquelyRefuted)) {
        return true;
      }
    }
    return false;
  }

  private static boolean isProperSuperset(long[][] targets, int index, long[] set) {
    long extra = 0;
    for (int w = 0; w < set.length; w++) {
      extra |= targets[w][index] & ~set[w];
    }
    return extra != 0 && SetList.countMissing(targets, index, set) == 0;
  }
}
