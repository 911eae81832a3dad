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
import dev.keymine.server.state.SnapshotVerdict;
import dev.keymine.server.state.TermLog;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import dev.keymine.storage.spi.TableSource;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Applies the current input rules to a snapshot of a release before 0.5.0, before its first job
 * starts, and commits the verdict. See journal/earlier-snapshots.md.
 *
 * @param mayBeAlive false for the id of a worker that is known to be down
 */
public record SnapshotMigration(
    ClusterState state, TermLog log, Transport transport, Predicate<String> mayBeAlive) {
  /**
   * Throws {@code INVALID_INPUT} if one of {@code columnNames} is a struct of a snapshot of a
   * release before 0.4.0, which does not record whether a column {@code a.b} is a field of {@code
   * a}.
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

  /**
   * Returns the snapshot {@code name} as jobs must read it, or throws {@code INVALID_INPUT} if none
   * may. {@link StoredFiles#readAnyCopy} has the codes for a file that cannot be read.
   */
  public Snapshot migrateSnapshot(JobTag tag, String name, String snapshotId) {
    SnapshotRecord record = state.getSnapshotRecord(name, snapshotId);
    if (record.verdict() == null) {
      log.submitCommand(decideVerdict(tag, record.view().snapshot()));
      record = state.getSnapshotRecord(name, snapshotId);
    }
    Snapshot snapshot = record.view().snapshot();
    SnapshotVerdict verdict = Objects.requireNonNull(record.verdict());
    if (verdict.refusal() != null) {
      throw createRefusal(name, verdict.refusal());
    }
    return verdict.shapes().isEmpty()
        ? snapshot
        : new Snapshot(
            snapshotId,
            name,
            snapshot.schema(),
            snapshot.shards(),
            snapshot.source(),
            verdict.shapes());
  }

  private Command decideVerdict(JobTag tag, Snapshot stored) {
    StoredFiles files =
        new StoredFiles(
            stored,
            transport,
            state.listWorkers().stream()
                .map(worker -> worker.registration().getWorkerId())
                .filter(mayBeAlive)
                .toList());
    TableSchema schema = stored.schema();
    SnapshotVerdict verdict;
    try {
      if (stored.source().kind() == TableSource.Kind.FILES && !stored.shards().isEmpty()) {
        new StoredFileSet(files).checkRules();
        schema = new StoredSchema(files).describeFiles();
      } else if (!stored.shards().isEmpty()) {
        schema = new StoredSchema(files).describeTable();
      }
      verdict = new SnapshotVerdict(null, readShapes(tag, files, schema));
    } catch (Refusal refusal) {
      if (!refusal.isPermanent()) {
        throw createRefusal(stored.name(), refusal.getReason());
      }
      verdict = new SnapshotVerdict(refusal.getReason(), List.of());
    }
    return new Command.MigrateSnapshot(stored.name(), stored.id(), schema, verdict);
  }

  /** Returns no shapes if the stored ones hold for {@code schema}. */
  private static List<ColumnShape> readShapes(JobTag tag, StoredFiles files, TableSchema schema) {
    Snapshot stored = files.snapshot();
    if (stored.countRows() == 0
        || (!lacksShapes(stored) && schema.columns().equals(stored.schema().columns()))) {
      return List.of();
    }
    DescribeColumns request =
        DescribeColumns.ofLargestShard(tag, stored.shards(), schema).orElseThrow();
    return files.readAnyCopy(request.shard(), copy -> files.call(copy, request).shapes());
  }

  private static KeymineException createRefusal(String name, String reason) {
    return new KeymineException(
        ErrorCode.INVALID_INPUT,
        "Snapshot '%s' is from a release before 0.5.0 and could give a wrong answer, so create the snapshot again. %s"
            .formatted(name, reason));
  }

  private static boolean lacksShapes(Snapshot stored) {
    return stored.columnShapes().isEmpty() && stored.countRows() > 0;
  }
}
