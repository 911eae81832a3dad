package dev.keymine.storage.spi;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What the files of a snapshot were selected from.
 *
 * @param version see {@link TableSource.Plan}
 * @param where the filter on partition columns, if any
 * @param workerIds for a table in a directory, the workers that have it; otherwise empty
 * @param database null unless the rows were read from a database
 */
public record SnapshotSource(
    TableSource.Kind kind,
    @Nullable Long version,
    @Nullable String metadataPath,
    @Nullable String where,
    List<String> workerIds,
    @Nullable DatabaseSource database) {

  /** Creates the source of files. */
  public SnapshotSource(
      TableSource.Kind kind,
      @Nullable Long version,
      @Nullable String metadataPath,
      @Nullable String where,
      List<String> workerIds) {
    this(kind, version, metadataPath, where, workerIds, null);
  }

  /**
   * Returns whether a worker can read the files of a snapshot that {@link Snapshot#hasSharedFiles}.
   */
  public boolean isReadableBy(String workerId) {
    return workerIds.isEmpty() || workerIds.contains(workerId);
  }

  public static SnapshotSource ofFiles(@Nullable String where) {
    return new SnapshotSource(TableSource.Kind.FILES, null, null, where, List.of());
  }
}
