package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.ShardsUnreachableException;
import dev.keymine.engine.snapshot.DescribeColumns;
import dev.keymine.lattice.ColumnShape;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.Snapshot;
import java.util.List;

/** Obtains the shapes of the columns for a job. */
public final class ShapeCollector {
  private ShapeCollector() {}

  /**
   * Returns the shapes of a snapshot that has rows. If an earlier release stored it without them,
   * the job is held until a copy of the largest shard can be read, unless a worker has the {@link
   * SavedShapes} of an earlier job.
   */
  public static List<ColumnShape> collectShapes(ClusterSession session) {
    Snapshot snapshot = session.snapshot;
    if (!snapshot.columnShapes().isEmpty()) {
      return snapshot.columnShapes();
    }
    DescribeColumns request =
        DescribeColumns.ofLargestShard(session.tag, snapshot.shards(), snapshot.schema())
            .orElseThrow();
    return session.table.retryFileRead(() -> readAnyCopy(session, request));
  }

  private static List<ColumnShape> readAnyCopy(ClusterSession session, DescribeColumns request) {
    Shard shard = request.shard();
    SavedShapes saved = new SavedShapes(session.client.getTransport(), session.snapshot.id());
    for (String workerId : session.workers.listReachableIds()) {
      if (shard.file() != null
          ? session.snapshot.source().isReadableBy(workerId)
          : shard.locations().stream().anyMatch(copy -> copy.workerId().equals(workerId))) {
        try {
          List<ColumnShape> shapes = session.client.getTransport().call(workerId, request).shapes();
          saved.saveShapes(workerId, shapes);
          return shapes;
        } catch (KeymineException e) {
          if (e.getCode() != ErrorCode.SHARD_UNAVAILABLE) {
            throw e;
          }
        }
      }
    }
    for (String workerId : session.workers.listReachableIds()) {
      List<ColumnShape> shapes = saved.findShapes(workerId);
      if (shapes != null) {
        return shapes;
      }
    }
    throw new ShardsUnreachableException(List.of(shard.id()));
  }
}
