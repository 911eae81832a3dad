package dev.keymine.engine.shuffle.protocol;

import dev.keymine.engine.job.JobTag;
import dev.keymine.kernel.record.RecordLayout;
import dev.keymine.rpc.BulkRequest;
import dev.keymine.rpc.ByteSlice;
import dev.keymine.rpc.RelayRouter;
import dev.keymine.rpc.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Asks a holder for one page of a <em>slice</em>: the records of an output in the ranges from
 * {@code startRange} to before {@code endRange}. Equal requests get equal replies.
 *
 * @param firstRun 0, or {@link Page#nextRun} of the previous page
 * @param layout if present, the fields of the only stream that are sent. It does not change the
 *     records of a page, nor their order.
 * @param recordIndexes if present, the only records of the page that are sent
 * @param minCompressedRowCount the holder may compress a block of this many records, unless it is
 *     {@link #UNCOMPRESSED}
 */
public record PullSlice(
    JobTag tag,
    long stageId,
    long outputId,
    int startRange,
    int endRange,
    int firstRun,
    @Nullable RecordLayout layout,
    int @Nullable [] recordIndexes,
    long minCompressedRowCount)
    implements Request<PullSlice.Page>, RelayRouter.Payload, BulkRequest {

  public static final long UNCOMPRESSED = Long.MAX_VALUE;

  /** Returns the request for other fields or records of the same page, uncompressed. */
  public PullSlice selectRecords(RecordLayout fields, int @Nullable [] indexes) {
    return new PullSlice(
        tag, stageId, outputId, startRange, endRange, firstRun, fields, indexes, UNCOMPRESSED);
  }

  /** {@code nextRun} is -1 in the last page. */
  public record Page(List<Block> blocks, int nextRun) {}

  /** Records of one stream, or if {@code compressed} a {@code PageCompressor}'s form of them. */
  public record Block(int streamIndex, ByteSlice records, boolean compressed) {}

  /** Makes a relay send {@code request} to {@code holderId}. */
  public record Relayed(JobTag tag, String holderId, PullSlice request)
      implements Request<Page>, BulkRequest {}
}
