package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.ShardsUnreachableException;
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
    SavedShapes saved = new SavedShapes(session.client, snapshot.id());
    return session.attempts.retryFileRead(() -> {
      List<ColumnShape> shapes = readAnyCopy(session, request, saved);
      // Any worker may have the copies on which a job continues after the loss of the file.
      saved.saveShapes(session.workers.listReachableIds(), shapes);
      return shapes;
    });
  }

  private static List<ColumnShape> readAnyCopy(
      ClusterSession session, DescribeColumns request, SavedShapes saved) {
    Shard shard = request.shard();
    for (String workerId : session.workers.listReachableIds()) {
      if (shard.file() != null
          ? session.snapshot.source().isReadableBy(workerId)
          : shard.locations().stream().anyMatch(copy -> copy.workerId().equals(workerId))) {
        try {
          return session.client.call(workerId, request).shapes();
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
