package dev.keymine.engine.rule.discovery;

import java.util.List;
import java.util.stream.IntStream;

/**
 * Uniformly sampled rows, and the rows of some values of each selective column, in random order. It
 * depends on the content of the shards alone, and not on their codes, order or workers.
 *
 * @param uniformIds by row, 1 if it belongs to the uniform sample, and else the id of NULL
 * @param columns the profiled ones
 */
public record GroupSample(int rowCount, int[] uniformIds, List<Column> columns) {
  /** The id of NULL. */
  static final int NULL_ID = 0;

  /** The estimates of two equivalent columns differ by at most this share. */
  private static final double MAX_VALUE_COUNT_DEVIATION = 0.25;

  /**
   * One sampled column.
   *
   * @param ids by row; equal values have equal ids, which are at most {@code rowCount}
   * @param valueCount an estimate of the table's distinct values, without NULL
   */
  record Column(int tableIndex, int[] ids, long valueCount) {}

  public int[] listTableIndexes() {
    return columns.stream().mapToInt(Column::tableIndex).toArray();
  }

  /**
   * Returns whether the {@code column}-th column has at least {@code minValueCount} values, and
   * another column has nearly one value for each of them.
   */
  public boolean hasEquivalentColumn(int column, int minValueCount) {
    if (columns.get(column).valueCount < minValueCount) {
      return false;
    }
    RowGroups rows = RowGroups.of(IntStream.range(0, rowCount).toArray());
    RowGroups groups = rows.refineGroups(getIds(column));
    int[] counters = new int[rowCount + 1];
    double maxViolationCount = Proposal.MAX_DEPENDENCY_VIOLATION_SHARE * groups.getRowCount();
    return columns.stream()
        .filter(other ->
            other.tableIndex != columns.get(column).tableIndex
                && Math.abs(other.valueCount - columns.get(column).valueCount)
                    <= MAX_VALUE_COUNT_DEVIATION * other.valueCount)
        .anyMatch(other ->
            groups.countViolations(other.ids, counters) <= maxViolationCount
                && rows.refineGroups(other.ids).countViolations(getIds(column), counters)
                    <= maxViolationCount);
  }

  int[] getIds(int column) {
    return columns.get(column).ids;
  }
}
