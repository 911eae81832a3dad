package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.RelayRouter;
import dev.keymine.rpc.Request;
import java.util.List;

/**
 * Asks a holder for one page of a <em>slice</em>: the records of an output in the ranges from
 * {@code startRange} to before {@code endRange}. Equal requests get equal replies.
 *
 * @param firstRun 0, or {@link Page#nextRun} of the previous page
 */
public record PullSlice(
    JobTag tag, long stageId, long outputId, int startRange, int endRange, int firstRun)
    implements Request<PullSlice.Page>, RelayRouter.Payload, BulkRequest {

  /** {@code nextRun} is -1 in the last page. */
  public record Page(List<Block> blocks, int nextRun) {}

  /** Whole records of one stream. */
  public record Block(int streamIndex, ByteSlice records) {}

  /** Makes a relay send {@code request} to {@code holderId}. */
  public record Relayed(JobTag tag, String holderId, PullSlice request)
      implements Request<Page>, BulkRequest {}
}
