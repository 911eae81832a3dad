package dev.keymine.lattice;

import java.util.List;

/**
 * Figures of one table column.
 *
 * @param nullCount exact
 * @param averageValueBytes mean length of the non-NULL values
 * @param maxValueBytes length of the longest value
 */
public record ColumnStatistics(
    String name, long nullCount, double averageValueBytes, int maxValueBytes, ColumnShape shape) {
  private static final double MAX_FAILED_LOOKUP_SHARE = 0.01;

  public ColumnStatistics(
      String name, long nullCount, double averageValueBytes, int maxValueBytes) {
    this(name, nullCount, averageValueBytes, maxValueBytes, ColumnShape.UNKNOWN);
  }

  /** Takes the mean for the maximum, which the results of release 0.1.0 do not record. */
  public ColumnStatistics(String name, long nullCount, double averageValueBytes) {
    this(name, nullCount, averageValueBytes, (int) Math.ceil(averageValueBytes));
  }

  /** Returns whether the column is NULL in more rows than a few failed lookups would explain. */
  public boolean isOptional(long rowCount) {
    return nullCount > MAX_FAILED_LOOKUP_SHARE * rowCount;
  }

  public boolean isStructField() {
    return !shape.fieldPath().isEmpty();
  }

  /** Returns the path of a struct field, or else only the name. */
  public List<String> getPath() {
    return isStructField() ? shape.fieldPath() : List.of(name);
  }

  public ColumnStatistics withShape(ColumnShape newShape) {
    return new ColumnStatistics(name, nullCount, averageValueBytes, maxValueBytes, newShape);
  }
}
