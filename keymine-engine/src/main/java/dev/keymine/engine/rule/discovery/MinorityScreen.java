package dev.keymine.engine.rule.discovery;

import dev.keymine.lattice.Evidence;
import org.jspecify.annotations.Nullable;

/**
 * Screens the dependencies of one LHS column whose RHS has one value in most rows. Nearly all pairs
 * agree on such an RHS, so an {@link LhsScreen} refutes nothing. Not thread-safe.
 */
final class MinorityScreen {
  private static final double MAX_MINORITY_SHARE = 0.125;

  private final int[] lhsIds;

  /** By LHS value, its rows, and those of them that are in the current minority. */
  private final int[] rowCounts;

  private final int[] minorityCounts;

  MinorityScreen(RowGroups rows, int[] lhsIds) {
    this.lhsIds = lhsIds;
    rowCounts = countRows(rows, lhsIds);
    minorityCounts = new int[rowCounts.length];
  }

  /** Returns the rows without the most frequent id, or null if they are too many. */
  static int @Nullable [] findMinorityRows(RowGroups rows, int[] ids) {
    int[] counts = countRows(rows, ids);
    for (int id = 0; id < counts.length; id++) {
      if (counts[id] >= (1 - MAX_MINORITY_SHARE) * rows.getRowCount()) {
        return rows.dropId(ids, id).rows();
      }
    }
    return null;
  }

  /**
   * Returns false if a lower bound on the violations is too near an upper bound on those of chance.
   *
   * @param minorityRows of the RHS
   */
  boolean mayBeReal(int[] minorityRows) {
    for (int row : minorityRows) {
      minorityCounts[lhsIds[row]]++;
    }
    minorityCounts[GroupSample.NULL_ID] = 0;
    int violationCount = 0;
    int expectedCount = 0;
    for (int row : minorityRows) {
      int id = lhsIds[row];
      int minorityCount = minorityCounts[id];
      int majorityCount = rowCounts[id] - minorityCount;
      violationCount += Math.min(minorityCount, majorityCount);
      // If a group's usual RHS is in the minority, chance lets all of its rows differ from that.
      expectedCount += minorityCount + (minorityCount >= majorityCount ? rowCounts[id] : 0);
      minorityCounts[id] = 0;
    }
    return violationCount < Evidence.MAX_VIOLATION_RATIO * expectedCount;
  }

  private static int[] countRows(RowGroups rows, int[] ids) {
    int[] counts = new int[ids.length + 1];
    for (int row : rows.rows()) {
      counts[ids[row]]++;
    }
    return counts;
  }
}
