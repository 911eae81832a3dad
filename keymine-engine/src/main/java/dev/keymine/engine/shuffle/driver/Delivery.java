package dev.keymine.engine.shuffle.driver;

import dev.keymine.engine.shuffle.protocol.SendRows;
import java.util.List;

/**
 * The records of one exchange, resident on its reducers, with every row of the snapshot accounted
 * for.
 *
 * @param receipts by stream, the sum over the senders
 */
record Delivery(
    long exchangeId,
    long[] attemptIds,
    List<String> reducerIds,
    List<SendRows.StreamReceipt> receipts) {}
