package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.Request;

/** Asks for the codes of a uniform sample of the rows of some shards. */
public record SampleRows(
    JobTag tag, String encodingId, int[] shardIndexes, int[] columnIndexes, double rate)
    implements Request<SampleRows.Reply> {
  /** {@code codes[c][i]} is the code of sampled row {@code i} in the c-th requested column. */
  public record Reply(long[][] codes) {}
}
