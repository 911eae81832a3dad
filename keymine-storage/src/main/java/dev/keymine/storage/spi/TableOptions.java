package dev.keymine.storage.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * How files combine into a table.
 *
 * @param partitionColumns the names of the {@code name=value} directories that become columns, or
 *     null to decide them from the paths
 * @param unionByName whether a column is NULL in the files that lack it, instead of unsupported
 */
public record TableOptions(@Nullable List<String> partitionColumns, boolean unionByName) {
  public static final TableOptions DEFAULT = new TableOptions(null, false);

  public TableOptions withPartitionColumns(List<String> names) {
    return new TableOptions(names, unionByName);
  }
}
