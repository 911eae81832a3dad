package dev.keymine.engine.snapshot;

import dev.keymine.api.snapshot.SnapshotDefinition;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.spi.Snapshot;
import dev.keymine.storage.spi.TableSchema;
import java.util.List;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * The table of one {@link SnapshotDefinition}, in the system that stores it. Every connector finds
 * its shards and their schema, and passes them to {@link SnapshotBuilder#buildSnapshot}.
 */
public interface Connector {
  /** The system property of a coordinator that ends after one job, which checks its own columns. */
  String SINGLE_JOB_PROPERTY = "keymine.singleJob";

  /**
   * Finds the table on a cluster.
   *
   * @param workerIds every registered worker, live or not
   * @param declaredWorkerCount the cluster's declared size, or 0 if none is declared
   */
  static Connector openOnCluster(
      Transport transport,
      List<String> workerIds,
      List<String> liveWorkerIds,
      int declaredWorkerCount,
      SnapshotDefinition definition) {
    if (definition.namesDatabase()) {
      return new DatabaseTable(transport, workerIds, liveWorkerIds, definition);
    }
    SharedTable table =
        SharedTable.findTable(transport, workerIds, liveWorkerIds, declaredWorkerCount, definition);
    return table != null
        ? table
        : new DiskTable(transport, workerIds, declaredWorkerCount, definition);
  }

  /** Finds the table for live workers that all see the same files. */
  static Connector openOnMachine(
      Transport transport, List<String> workerIds, SnapshotDefinition definition) {
    Connector table = openOnCluster(transport, workerIds, workerIds, workerIds.size(), definition);
    return table instanceof DiskTable
        ? DiskTable.distributeFiles(transport, workerIds, definition)
        : table;
  }

  /** Returns what the table's own metadata names, for which the user needs grants too. */
  default Stream<String> listPaths() {
    return Stream.empty();
  }

  /**
   * Reads every row once, or throws. Blocks; an interrupt cancels.
   *
   * @param projection returns the snapshot's schema for that of the table
   */
  Snapshot createSnapshot(JobTag tag, UnaryOperator<TableSchema> projection);

  /**
   * The same for a stored snapshot, which must serve jobs on any of its columns unless {@link
   * #SINGLE_JOB_PROPERTY} is set.
   */
  default Snapshot createSnapshot(JobTag tag) {
    return createSnapshot(
        tag,
        Boolean.getBoolean(SINGLE_JOB_PROPERTY)
            ? UnaryOperator.identity()
            : SchemaInference::requireEveryColumn);
  }

  /**
   * Throws {@code CONFLICT} if a job on {@code snapshot} could no longer read its rows from this
   * table.
   */
  void verifySnapshot(Snapshot snapshot);
}
