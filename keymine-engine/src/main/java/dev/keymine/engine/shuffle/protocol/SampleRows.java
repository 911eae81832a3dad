package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;
import java.util.List;

/** Asks for the codes of a uniform sample of the rows of some shards, and of some adjacent rows. */
public record SampleRows(
    JobTag tag, String encodingId, int[] shardIndexes, int[] columnIndexes, double rate)
    implements Request<SampleRows.Reply> {
  /**
   * {@code codes[c][i]} is the code of row {@code i} in the c-th requested column.
   *
   * @param adjacentCodes over all chunks of a shard, the rows {@code 2 * i} and {@code 2 * i + 1}
   *     are adjacent; the last may lack its successor
   */
  public record ChunkSample(
      int shardIndex, long firstRow, long[][] codes, long[][] adjacentCodes) {}

  /** The chunks that have a sampled row. */
  public record Reply(List<ChunkSample> chunks) {}
}
