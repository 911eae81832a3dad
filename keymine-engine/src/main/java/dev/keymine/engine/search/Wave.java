package dev.keymine.engine.search;

import dev.keymine.engine.shuffle.SendRows;
import dev.keymine.engine.shuffle.StreamInput;
import dev.keymine.engine.shuffle.StreamPlan;
import java.util.List;

/**
 * The rows of some buckets, resident on their reducers, with every row of the snapshot accounted
 * for.
 *
 * @param receipts by stream, the sum over the senders
 */
record Wave(
    long exchangeId,
    long[] attemptIds,
    List<String> reducerIds,
    List<StreamPlan> streams,
    List<SendRows.StreamReceipt> receipts) {
  StreamInput getInput(int streamIndex) {
    StreamPlan stream = streams.get(streamIndex);
    return new StreamInput(
        exchangeId, attemptIds, streamIndex, stream.key(), stream.layout(), stream.nullsDistinct());
  }

  long getRecordCount(int streamIndex, int reducerIndex) {
    return receipts.get(streamIndex).recordCounts()[reducerIndex];
  }
}
