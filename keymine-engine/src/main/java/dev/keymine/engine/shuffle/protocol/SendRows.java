package dev.keymine.engine.shuffle.protocol;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.ScanReceipt;
import dev.keymine.rpc.Request;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Makes a worker send the rows of its shards to the reducers. A failure names the reducer or relay
 * that did not answer, if any.
 *
 * @param reducerByBucket indexes into {@code reducerIds}, or -1 for buckets outside the wave
 * @param relays null to send each block directly to its reducer
 */
public record SendRows(
    JobTag tag,
    long exchangeId,
    String encodingId,
    int[] shardIndexes,
    List<StreamPlan> streams,
    short[] reducerByBucket,
    List<String> reducerIds,
    @Nullable Relays relays)
    implements Request<SendRows.Receipt> {
  /** The first hop of each reducer's blocks: {@code relayIds[relayByReducer[reducerIndex]]}. */
  public record Relays(List<String> relayIds, short[] relayByReducer) {}

  /**
   * What one execution did. Only the blocks of an attempt whose receipt the driver holds count.
   *
   * @param receiveNanos by reducer, the execution's time less the stalls that other reducers caused
   */
  public record Receipt(long attemptId, List<StreamReceipt> streams, long[] receiveNanos)
      implements ScanReceipt {
    /** Returns this receipt with {@code rowCount} more rows that no stream has sent. */
    public Receipt addSkippedRows(long rowCount) {
      return new Receipt(
          attemptId,
          streams.stream()
              .map(stream ->
                  new StreamReceipt(
                      stream.recordCounts,
                      stream.skippedRowCount + rowCount,
                      stream.nullRowCount,
                      stream.truncated))
              .toList(),
          receiveNanos);
    }

    /** Throws {@code STATE_LOST} unless all streams account for the same number of rows. */
    @Override
    public long rowCount() {
      long rowCount = streams.getFirst().countRows();
      for (StreamReceipt stream : streams) {
        if (stream.countRows() != rowCount) {
          throw new KeymineException(
              ErrorCode.STATE_LOST,
              "The streams of one sender account for %d and %d rows"
                  .formatted(rowCount, stream.countRows()));
        }
      }
      return rowCount;
    }
  }

  /**
   * Accounts for every row of the sender's shards.
   *
   * @param recordCounts by reducer
   * @param skippedRowCount rows that were merged, or are outside the wave or the scope
   * @param nullRowCount rows of the wave that were dropped for a NULL that equals nothing
   * @param truncated whether rows with a conflicting fingerprint were left out
   */
  public record StreamReceipt(
      long[] recordCounts, long skippedRowCount, long nullRowCount, boolean truncated) {
    long countRows() {
      return Arrays.stream(recordCounts).sum() + skippedRowCount + nullRowCount;
    }
  }
}
