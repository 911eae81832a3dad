package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.snapshot.PlanTable;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.SnapshotSource;
import dev.keymine.storage.spi.TableColumn;
import dev.keymine.storage.spi.TableOptions;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The Delta snapshots that were stored without regard to their table's features. */
record LegacyDeltaSchemas(WorkerRegistry workers, WorkerClient client) {
  private static final String LOG_DIRECTORY = "_delta_log";

  /**
   * Throws {@code INVALID_INPUT} if the log gives a column a collation, or column mapping without
   * that feature, or if no worker can read the log. If it no longer has the snapshot's version, the
   * readers still check the collations in the data files' footers.
   */
  void checkSnapshot(Snapshot snapshot) {
    if (snapshot.source().kind() != TableSource.Kind.DELTA
        || !snapshot.hasSharedFiles()
        || snapshot.schema().columns().stream()
            .allMatch(column -> column.field() == null || column.field().honorsFeatures())) {
      return;
    }
    for (TableColumn column : readColumns(snapshot)) {
      if (column.hasCollation()) {
        throw createError(
            snapshot,
            "compared column '%s' as bytes, but %s"
                .formatted(column.name(), column.unsupportedReason()));
      }
      if (Objects.requireNonNull(column.field()).paths().size() > 1) {
        throw createError(snapshot, "applied column mapping although the protocol lacks it");
      }
    }
  }

  private static KeymineException createError(Snapshot snapshot, String cause) {
    return new KeymineException(
        ErrorCode.INVALID_INPUT,
        "Snapshot %s is from a release before 0.5.0, which %s; create the snapshot again"
            .formatted(snapshot.name(), cause));
  }

  private List<TableColumn> readColumns(Snapshot snapshot) {
    for (String workerId : workers.listReachableIds()) {
      if (snapshot.source().isReadableBy(workerId)) {
        try {
          return readSchema(workerId, snapshot, snapshot.source().where()).columns();
        } catch (KeymineException e) {
          if (e.getCode() == ErrorCode.INVALID_INPUT || e.getCode() == ErrorCode.LIMIT_EXCEEDED) {
            return List.of();
          }
          if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE && e.getCode() != ErrorCode.UNAVAILABLE) {
            throw e;
          }
        }
      }
    }
    throw createError(snapshot, "did not record collations, and no worker can read its table now");
  }

  private TableSchema readSchema(String workerId, Snapshot snapshot, @Nullable String where) {
    SnapshotSource source = snapshot.source();
    String commitPath = Objects.requireNonNull(source.metadataPath());
    String logPath =
        commitPath.substring(0, commitPath.lastIndexOf(LOG_DIRECTORY) + LOG_DIRECTORY.length());
    Shard shard = snapshot.shards().getFirst();
    String s3Endpoint = Objects.requireNonNull(shard.file()).s3Endpoint();
    // The snapshot does not record the partitions' time zone, and any one gives the collations.
    TableOptions options =
        new TableOptions(null, false, source.version(), where, s3Endpoint, "UTC");
    try {
      return Objects.requireNonNull(
          client.call(workerId, new PlanTable(List.of(logPath), options)).schema());
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.INVALID_ARGUMENT && where != null) {
        // This release may refuse the condition, such as one on a column with a collation.
        return readSchema(workerId, snapshot, null);
      }
      throw e;
    }
  }
}
