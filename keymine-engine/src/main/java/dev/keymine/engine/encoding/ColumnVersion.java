package dev.keymine.engine.encoding;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One assignment of codes to the values of a column. All shards that have a version have the same
 * code for the same value, whichever run wrote them. A child version adds codes to those of its
 * parent and changes none, so a shard that has a version also has its descendants.
 *
 * @param lineage the id of the run that created the root, and a suffix for each generation
 */
public record ColumnVersion(int columnIndex, String lineage) {
  private static final String SEPARATOR = "+";

  /** The end of a run's id is random. */
  private static final int SUFFIX_LENGTH = 16;

  public ColumnVersion {
    // Cached columns would otherwise keep one copy each, of up to 1 KiB.
    lineage = lineage.intern();
  }

  public ColumnVersion createChild(String runId) {
    return new ColumnVersion(columnIndex, lineage + SEPARATOR + getSuffix(runId));
  }

  public boolean isCreatedBy(String runId) {
    return lineage.endsWith(getSuffix(runId));
  }

  /** Returns whether {@code other} is this version or one of its ancestors. */
  public boolean includes(ColumnVersion other) {
    return columnIndex == other.columnIndex
        && lineage.startsWith(other.lineage)
        && (lineage.length() == other.lineage.length()
            || lineage.startsWith(SEPARATOR, other.lineage.length()));
  }

  public @Nullable ColumnVersion findParent() {
    int index = lineage.lastIndexOf(SEPARATOR);
    return index < 0 ? null : new ColumnVersion(columnIndex, lineage.substring(0, index));
  }

  /** Returns the root, its descendants in order, and this version. */
  public List<ColumnVersion> listGenerations() {
    List<ColumnVersion> generations = new ArrayList<>();
    for (ColumnVersion version = this; version != null; version = version.findParent()) {
      generations.add(version);
    }
    return generations.reversed();
  }

  private static String getSuffix(String runId) {
    return runId.substring(Math.max(0, runId.length() - SUFFIX_LENGTH));
  }

  // The implicit methods are linked at run time, which the AOT cache does not save.
  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ColumnVersion version
        && columnIndex == version.columnIndex
        && lineage.equals(version.lineage);
  }

  @Override
  public int hashCode() {
    return 31 * lineage.hashCode() + columnIndex;
  }
}
