package dev.keymine.testing;

import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.testing.FaultyNetwork.Message;
import java.util.Arrays;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Makes a background pass end before the main pass. The first round of the pivots reports so much
 * work that no route waits for them, and the later rounds are blocked.
 */
final class PivotBlocker implements FaultyNetwork.Interceptor {
  private static final long FIRST_ROUND_WORK = 1L << 40;

  private final FaultyCluster cluster;
  private final BooleanSupplier hasPassEnded;
  private final IntPredicate blocksPivot;
  private final CopyOnWriteArrayList<String> pivotKeys = new CopyOnWriteArrayList<>();
  private final AtomicBoolean hasReportedWork = new AtomicBoolean();

  PivotBlocker(FaultyCluster cluster, BooleanSupplier hasPassEnded) {
    this(cluster, hasPassEnded, _ -> true);
  }

  /** {@code blocksPivot} gets the index of a pivot in the order of the first rounds. */
  PivotBlocker(FaultyCluster cluster, BooleanSupplier hasPassEnded, IntPredicate blocksPivot) {
    this.blocksPivot = blocksPivot;
    this.cluster = cluster;
    this.hasPassEnded = hasPassEnded;
  }

  @Override
  public Object interceptMessage(Message message) {
    Object reply = cluster.network.deliverMessage(message);
    if (reply instanceof ValidateRows.Reply round && cluster.getCounter("bands") > 0) {
      String pivotKey =
          Arrays.toString(((ValidateRows) message.request()).input().key().columnIndexes());
      pivotKeys.addIfAbsent(pivotKey);
      if (!hasReportedWork.getAndSet(true)) {
        return new ValidateRows.Reply(
            round.reports(),
            round.finished(),
            FIRST_ROUND_WORK,
            round.newSetCount(),
            round.fetch());
      }
      if (blocksPivot.test(pivotKeys.indexOf(pivotKey))) {
        FaultyCluster.waitUntil("the background pass has ended", hasPassEnded);
      }
    }
    return reply;
  }
}
