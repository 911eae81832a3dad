package dev.keymine.engine.join.protocol;

import dev.keymine.engine.encoding.values.PackedValues;
import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;
import java.util.Map;

/**
 * Makes a worker find the rows in which the only key of {@code scan} has one of {@code values}.
 *
 * @param rowLimit the most rows to return of each shard, which are its first
 */
public record FindValueRows(JobTag tag, ValueScan scan, PackedValues values, long rowLimit)
    implements Request<FindValueRows.Reply> {
  /** The rows that were found. */
  public record Reply(long rowCount, Map<Integer, String> failures, List<RowRange> ranges)
      implements FileReceipt {}

  /**
   * Some ascending rows of a shard.
   *
   * @param gaps as varints, the distance of each row from the previous one, or from {@code
   *     firstRowIndex}
   */
  public record RowRange(int shardIndex, long firstRowIndex, byte[] gaps) {}
}
