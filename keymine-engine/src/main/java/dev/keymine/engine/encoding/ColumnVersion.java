package dev.keymine.engine.encoding;

import org.jspecify.annotations.Nullable;

/**
 * One assignment of codes to the values of a column. All shards that have a version have the same
 * code for the same value, whichever run wrote them.
 *
 * @param runId the run that assigned the codes
 */
public record ColumnVersion(int columnIndex, String runId) {
  // The implicit methods are linked at run time, which the AOT cache does not save.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ColumnVersion version
        && columnIndex == version.columnIndex
        && runId.equals(version.runId);
  }

  @Override
  public int hashCode() {
    return 31 * runId.hashCode() + columnIndex;
  }
}
