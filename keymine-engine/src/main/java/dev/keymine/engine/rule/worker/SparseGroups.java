package dev.keymine.engine.rule.worker;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refines some groups of records by sparse columns, and counts the removals for a sparse RHS, in
 * time proportional to those columns' {@link MinorityRecords}. All other records stay where they
 * are. Each record is one row. Not thread-safe.
 */
final class SparseGroups {
  /** The search for violating pairs reads this many records for each one that it needs. */
  private static final int SCANNED_RECORDS_PER_PAIR = 64;

  /** The group of the records that are alone. Its size is always 0. */
  private static final int NO_GROUP = 0;

  private final int[] groupsByRecord;
  private final List<Refinement> refinements = new ArrayList<>();
  private RowPartition.Groups base = new RowPartition.Groups(new int[0], new int[] {0}, 0);
  private int groupCount;

  // By group. All but the sizes are zero between calls.
  private int[] sizes = {};
  private int[] runValues = {};
  private int[] minorityCounts = {};
  private int[] maxRunCounts = {};

  /** What undoes the refinement by one column. */
  private record Refinement(int[] records, int[] previousGroups, int previousGroupCount) {}

  SparseGroups(int recordCount) {
    groupsByRecord = new int[recordCount];
  }

  /** Starts from {@code groups}, without refinements. */
  void resetGroups(RowPartition.Groups groups) {
    for (int i = 0; i < base.getRecordCount(); i++) {
      groupsByRecord[base.records()[i]] = NO_GROUP;
    }
    refinements.clear();
    base = groups;
    groupCount = groups.count() + 1;
    reserveGroups(groupCount);
    for (int group = 0; group < groups.count(); group++) {
      sizes[group + 1] = groups.starts()[group + 1] - groups.starts()[group];
      for (int i = groups.starts()[group]; i < groups.starts()[group + 1]; i++) {
        groupsByRecord[groups.records()[i]] = group + 1;
      }
    }
  }

  int getRefinementCount() {
    return refinements.size();
  }

  /** Moves each run of {@code column} out of its groups, into new ones. */
  void pushRefinement(MinorityRecords column) {
    int[] records = column.records();
    int[] previousGroups = new int[records.length];
    refinements.add(new Refinement(records, previousGroups, groupCount));
    reserveGroups(groupCount + records.length);
    for (int run = 0; run < column.getRunCount(); run++) {
      int start = column.runStarts()[run];
      int end = column.runStarts()[run + 1];
      for (int i = start; i < end; i++) {
        int group = groupsByRecord[records[i]];
        previousGroups[i] = group;
        if (group != NO_GROUP) {
          if (runValues[group] == 0) {
            sizes[groupCount] = 0;
            runValues[group] = groupCount++;
          }
          groupsByRecord[records[i]] = runValues[group];
          sizes[runValues[group]]++;
          sizes[group]--;
        }
      }
      for (int i = start; i < end; i++) {
        runValues[previousGroups[i]] = 0;
      }
    }
  }

  void popRefinement() {
    Refinement last = refinements.removeLast();
    for (int i = 0; i < last.records.length; i++) {
      groupsByRecord[last.records[i]] = last.previousGroups[i];
      sizes[last.previousGroups[i]]++;
    }
    sizes[NO_GROUP] = 0;
    groupCount = last.previousGroupCount;
  }

  /** Returns the rows to remove for {@code rhs}, or a lower bound that is above {@code limit}. */
  long countRemovals(MinorityRecords rhs, long limit) {
    int[] records = rhs.records();
    // The dominant code is the most frequent one of any group that is this large.
    int dominatedSize = 2 * records.length;
    long removalCount = 0;
    boolean hasSmallGroup = false;
    for (int i = 0; i < records.length && removalCount <= limit; i++) {
      int size = sizes[groupsByRecord[records[i]]];
      removalCount += size >= dominatedSize ? 1 : 0;
      hasSmallGroup |= size > 1 && size < dominatedSize;
    }
    return removalCount > limit || !hasSmallGroup ? removalCount : countExactly(rhs);
  }

  private long countExactly(MinorityRecords rhs) {
    int[] records = rhs.records();
    for (int run = 0; run < rhs.getRunCount(); run++) {
      int start = rhs.runStarts()[run];
      int end = rhs.runStarts()[run + 1];
      for (int i = start; i < end; i++) {
        int group = groupsByRecord[records[i]];
        minorityCounts[group]++;
        maxRunCounts[group] = Math.max(maxRunCounts[group], ++runValues[group]);
      }
      for (int i = start; i < end; i++) {
        runValues[groupsByRecord[records[i]]] = 0;
      }
    }
    long removalCount = 0;
    for (int record : records) {
      int group = groupsByRecord[record];
      if (group != NO_GROUP && minorityCounts[group] > 0) {
        removalCount += Math.min(minorityCounts[group], sizes[group] - maxRunCounts[group]);
      }
      minorityCounts[group] = 0;
      maxRunCounts[group] = 0;
    }
    return removalCount;
  }

  /**
   * Returns a lower bound for the removals of any RHS: the disjoint violating pairs among the first
   * records, counted to at most one above {@code limit}.
   *
   * @param rhsIds by record, or null for a key
   */
  long countViolatingPairs(int @Nullable [] rhsIds, long limit) {
    int[] records = base.records();
    long end = Math.min(base.getRecordCount(), SCANNED_RECORDS_PER_PAIR * (limit + 1));
    long pairCount = 0;
    for (int i = 1; i < end && pairCount <= limit; ) {
      boolean violates =
          groupsByRecord[records[i - 1]] == groupsByRecord[records[i]]
              && (rhsIds == null || rhsIds[records[i - 1]] != rhsIds[records[i]]);
      pairCount += violates ? 1 : 0;
      i += violates ? 2 : 1;
    }
    return pairCount;
  }

  private void reserveGroups(int count) {
    if (count > sizes.length) {
      sizes = Arrays.copyOf(sizes, count + count / 4);
      runValues = new int[sizes.length];
      minorityCounts = new int[sizes.length];
      maxRunCounts = new int[sizes.length];
    }
  }
}
