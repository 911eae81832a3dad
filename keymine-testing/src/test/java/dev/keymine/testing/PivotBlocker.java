package dev.keymine.testing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.search.level.protocol.CheckCandidates;
import dev.keymine.engine.search.region.protocol.ValidateRows;
import dev.keymine.engine.shuffle.protocol.PackRows;
import dev.keymine.kernel.record.ShuffleKey;
import dev.keymine.testing.FaultyNetwork.Message;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;

/**
 * Makes a background pass end before the main pass. The first round of the pivots reports so much
 * work that no route waits for them, and the later rounds are blocked.
 */
final class PivotBlocker implements FaultyNetwork.Interceptor {
  /** Ends the wait for a pass that takes steps without end. */
  private static final Duration PASS_TIMEOUT = Duration.ofMinutes(2);

  private static final long FIRST_ROUND_WORK = 1L << 40;

  private final FaultyCluster cluster;
  private final BooleanSupplier hasPassEnded;
  private final IntPredicate blocksPivot;
  private final CopyOnWriteArrayList<String> pivotKeys = new CopyOnWriteArrayList<>();
  private final AtomicBoolean hasReportedWork = new AtomicBoolean();
  private final AtomicInteger stepCount = new AtomicInteger();

  /** The pass itself has rounds too, on the rows of its failed checks. Keys differ by identity. */
  private final Set<ShuffleKey> witnessKeys = ConcurrentHashMap.newKeySet();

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
    if (message.request() instanceof PackRows pack) {
      pack.streams().stream()
          .filter(stream -> stream.conflicts() != null)
          .forEach(stream -> witnessKeys.add(stream.key()));
    }
    Object reply = cluster.network.deliverMessage(message);
    if (message.request() instanceof CheckCandidates) {
      stepCount.incrementAndGet();
    }
    if (message.request() instanceof ValidateRows request
        && !witnessKeys.contains(request.input().key())
        && cluster.getCounter("bands") > 0) {
      ValidateRows.Reply round = (ValidateRows.Reply) reply;
      String pivotKey = Arrays.toString(request.input().key().columnIndexes());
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
        awaitPassEnd();
      }
    }
    return reply;
  }

  /** The pass can be most of a job, so the timeout of a wait applies to each of its steps. */
  private void awaitPassEnd() {
    long deadlineNanos = System.nanoTime() + PASS_TIMEOUT.toNanos();
    while (!hasPassEnded.getAsBoolean()) {
      assertThat(deadlineNanos - System.nanoTime())
          .as("nanoseconds left until the background pass ends")
          .isPositive();
      int knownCount = stepCount.get();
      FaultyCluster.waitUntil(
          "the background pass has ended or taken a step",
          () -> hasPassEnded.getAsBoolean() || stepCount.get() > knownCount);
    }
  }
}
