package dev.keymine.engine.encoding;

/**
 * What every shard stores with a version of a column. The counts are those of the whole snapshot.
 *
 * @param offsetCoded whether a value's code is {@code value - minimum + 1}
 */
public record ColumnHeader(
    ColumnVersion version,
    long nullCount,
    long valueBytes,
    int maxValueBytes,
    boolean offsetCoded,
    long minimum) {
  public ColumnHeader withRunId(String runId) {
    return new ColumnHeader(
        new ColumnVersion(version.columnIndex(), runId),
        nullCount,
        valueBytes,
        maxValueBytes,
        offsetCoded,
        minimum);
  }
}
