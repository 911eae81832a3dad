package dev.keymine.engine.shuffle.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.shuffle.protocol.SendRows.StreamReceipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Adds up the senders' receipts of one wave as they arrive. Keeping them would take a counter for
 * each sender, reducer and stream.
 */
final class ReceiptTotals {
  @GuardedBy("this")
  private final List<StreamReceipt> totals = new ArrayList<>();

  ReceiptTotals(int streamCount, int reducerCount) {
    for (int stream = 0; stream < streamCount; stream++) {
      totals.add(new StreamReceipt(new long[reducerCount], 0, 0, false));
    }
  }

  synchronized void addReceipts(List<StreamReceipt> receipts) {
    for (int stream = 0; stream < totals.size(); stream++) {
      StreamReceipt total = totals.get(stream);
      StreamReceipt receipt = receipts.get(stream);
      for (int reducer = 0; reducer < total.recordCounts().length; reducer++) {
        total.recordCounts()[reducer] += receipt.recordCounts()[reducer];
      }
      totals.set(
          stream,
          new StreamReceipt(
              total.recordCounts(),
              total.skippedRowCount() + receipt.skippedRowCount(),
              total.nullRowCount() + receipt.nullRowCount(),
              total.truncated() || receipt.truncated()));
    }
  }

  /** Returns each stream's total, which must account for exactly the snapshot's rows. */
  synchronized List<StreamReceipt> verifyTotals(long expectedRowCount) {
    for (StreamReceipt total : totals) {
      long rowCount =
          Arrays.stream(total.recordCounts()).sum()
              + total.skippedRowCount()
              + total.nullRowCount();
      if (rowCount != expectedRowCount) {
        throw new KeymineException(
            ErrorCode.STATE_LOST,
            "The receipts account for %d rows, but the snapshot has rowCount=%d"
                .formatted(rowCount, expectedRowCount));
      }
    }
    return List.copyOf(totals);
  }
}
