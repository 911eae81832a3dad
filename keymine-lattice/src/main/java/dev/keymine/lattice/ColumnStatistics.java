package dev.keymine.lattice;

/**
 * Figures of one table column.
 *
 * @param nullCount exact
 * @param averageValueBytes mean length of the non-NULL values
 * @param maxValueBytes length of the longest value
 */
public record ColumnStatistics(
    String name, long nullCount, double averageValueBytes, int maxValueBytes) {
  /** Takes the mean for the maximum, which the results of release 0.1.0 do not record. */
  public ColumnStatistics(String name, long nullCount, double averageValueBytes) {
    this(name, nullCount, averageValueBytes, (int) Math.ceil(averageValueBytes));
  }
}
