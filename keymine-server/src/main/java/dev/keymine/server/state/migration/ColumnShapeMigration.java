package dev.keymine.server.state.migration;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.snapshot.DescribeColumns;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.rpc.Transport;
import dev.keymine.server.state.ClusterState;
import dev.keymine.server.state.Command;
import dev.keymine.server.state.SnapshotRecord;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardLocation;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;
import java.util.StringJoiner;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Adds the column shapes to a snapshot of a release before 0.4.0, before its first job starts.
 *
 * @param mayBeAlive false for the id of a worker that is known to be down
 */
public record ColumnShapeMigration(
    ClusterState state, TermLog log, Transport transport, Predicate<String> mayBeAlive) {
  /**
   * Throws {@code INVALID_INPUT} if one of {@code columnNames} is a struct of such a snapshot,
   * which does not record whether a column {@code a.b} is a field of {@code a}.
   */
  public static void checkStructNames(Snapshot stored, Stream<String> columnNames) {
    if (lacksShapes(stored)) {
      columnNames
          .filter(stored.schema()::isStruct)
          .findFirst()
          .ifPresent(name -> {
            throw new KeymineException(
                ErrorCode.INVALID_INPUT,
                "Snapshot '%s' is from a release before 0.4.0, which did not record the fields of the struct '%s'; name the columns instead, or create the snapshot again"
                    .formatted(stored.name(), name));
          });
    }
  }

  /** Returns the snapshot {@code name} with its shapes, which the first call reads and commits. */
  public Snapshot migrateSnapshot(JobTag tag, String name, String snapshotId) {
    SnapshotRecord record = state.getSnapshotRecord(name, snapshotId);
    Snapshot snapshot = record.view().snapshot();
    if (!lacksShapes(snapshot)) {
      return snapshot;
    }
    List<ColumnShape> shapes = record.migratedShapes();
    if (shapes == null) {
      shapes = readShapes(tag, snapshot);
      log.submitCommand(new Command.AddColumnShapes(name, snapshotId, shapes));
    }
    return new Snapshot(
        snapshotId, name, snapshot.schema(), snapshot.shards(), snapshot.source(), shapes);
  }

  /**
   * Reads any copy of the largest shard. The code of a failure tells the driver what to do: {@code
   * UNAVAILABLE} repeats its request, {@code STATE_LOST} returns the job to the queue, where it is
   * held, and {@code SHARD_UNAVAILABLE} fails it.
   */
  private List<ColumnShape> readShapes(JobTag tag, Snapshot snapshot) {
    DescribeColumns request =
        DescribeColumns.ofLargestShard(tag, snapshot.shards(), snapshot.schema()).orElseThrow();
    ErrorCode code = ErrorCode.STATE_LOST;
    StringJoiner causes = new StringJoiner("; ").setEmptyValue("no worker that has it is up");
    for (String workerId : listHolderIds(snapshot, request.shard()).filter(mayBeAlive).toList()) {
      try {
        return transport.call(workerId, request).shapes();
      } catch (KeymineException e) {
        if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE && e.getCode() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        code = code == ErrorCode.UNAVAILABLE ? code : e.getCode();
        causes.add(workerId + ": " + e.getMessage());
      }
    }
    throw new KeymineException(
        code,
        "Snapshot '%s' is from a release before 0.4.0, so its first job must read shard %s: %s"
            .formatted(snapshot.name(), request.shard().id(), causes));
  }

  private Stream<String> listHolderIds(Snapshot snapshot, Shard shard) {
    return shard.file() == null
        ? shard.locations().stream().map(ShardLocation::workerId)
        : state.listWorkers().stream()
            .map(worker -> worker.registration().getWorkerId())
            .filter(snapshot.source()::isReadableBy);
  }

  private static boolean lacksShapes(Snapshot stored) {
    return stored.columnShapes().isEmpty() && stored.countRows() > 0;
  }
}
