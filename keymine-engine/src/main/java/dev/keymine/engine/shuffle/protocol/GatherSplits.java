package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Makes a worker copy some columns of other workers' splits into its memory. It then serves them
 * like its own, until the job ends or gathers another encoding. A failure names the source that did
 * not answer, if any.
 */
public record GatherSplits(JobTag tag, String encodingId, int[] columnIndexes, List<Source> sources)
    implements Request<GatherSplits.Reply> {
  public record Source(String workerId, int[] splitIds) {}

  public record Reply(long receivedBytes) {}

  /** Asks a source for the codes of its splits. Those without a chunk are in the reply too. */
  public record ReadSplits(JobTag tag, String encodingId, int[] columnIndexes, int[] splitIds)
      implements Request<List<PackedSplit>>, BulkRequest {}

  /**
   * The codes of one split.
   *
   * @param rowCounts by chunk
   * @param blocks by chunk and then by requested column, in the format of {@code BitPacking}
   */
  public record PackedSplit(int splitId, long firstRow, int[] rowCounts, byte[][][] blocks) {}
}
