package dev.keymine.api.snapshot;

import dev.keymine.storage.spi.DatabaseSource;
import org.jspecify.annotations.Nullable;

/**
 * How the database shards of a snapshot are read.
 *
 * @param sourceTable the table of each shard whose URL names none
 * @param consistency null for {@code GLOBAL}
 */
public record DatabaseOptions(
    @Nullable String sourceTable, DatabaseSource.@Nullable Consistency consistency) {
  /** Returns null if no option is given. */
  public static @Nullable DatabaseOptions of(
      @Nullable String sourceTable, DatabaseSource.@Nullable Consistency consistency) {
    return sourceTable == null && consistency == null
        ? null
        : new DatabaseOptions(sourceTable, consistency);
  }
}
