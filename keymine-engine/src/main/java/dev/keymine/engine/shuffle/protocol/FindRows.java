package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;

/** Asks for the first rows of some shards that have the given codes; at least two if there are. */
public record FindRows(
    JobTag tag, String encodingId, int[] shardIndexes, int[] columnIndexes, long[] codes)
    implements Request<FindRows.Reply> {
  public static final int ROW_LIMIT = 2;

  /** The matching rows. */
  public record Reply(List<RowId> rows) {}

  /** A row, by its index in the file. */
  public record RowId(int shardIndex, long rowIndex) {}
}
