package dev.keymine.engine.incremental.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;

/**
 * Asks for up to two rows of some shards for each of the distinct {@code digests}.
 *
 * @param digestColumnIndexes the columns that the digests cover
 * @param columnIndexes the columns to return
 * @param rowLimit the most rows to return
 */
public record FindWitnessRows(
    JobTag tag,
    String encodingId,
    int[] shardIndexes,
    int[] digestColumnIndexes,
    long[] digests,
    int[] columnIndexes,
    int rowLimit)
    implements Request<FindWitnessRows.Reply> {

  /** The {@code codes} of distinct rows, by column and row, and the digest of each row. */
  public record Reply(long[][] codes, long[] digests) {}
}
