package dev.keymine.engine.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.encoding.copy.CopyPlanner.Copy;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs planned copies, a few at a time from each source. An urgent copy never waits for one that is
 * not. Thread-safe.
 */
final class CopyQueue {
  /** A source then packs some chunks while its targets write others. */
  private static final int URGENT_COPIES_PER_SOURCE = 4;

  private static final int OTHER_COPIES_PER_SOURCE = 2;

  private record LaneKey(String sourceId, boolean urgent) {}

  private static final class Lane {
    final Deque<Copy> waitingCopies = new ArrayDeque<>();
    int threadCount;
  }

  private final Executor executor;
  private final Consumer<Copy> runCopy;

  @GuardedBy("this")
  private final Map<LaneKey, Lane> lanes = new HashMap<>();

  @GuardedBy("this")
  private final Set<Copy> pendingCopies = new HashSet<>();

  @GuardedBy("this")
  private long endedCount;

  /** {@code runCopy} blocks, and does not throw. */
  CopyQueue(Executor executor, Consumer<Copy> runCopy) {
    this.executor = executor;
    this.runCopy = runCopy;
  }

  synchronized void addCopy(Copy copy) {
    pendingCopies.add(copy);
    Lane lane =
        lanes.computeIfAbsent(new LaneKey(copy.route().sourceId(), copy.urgent()), _ -> new Lane());
    lane.waitingCopies.add(copy);
    if (lane.threadCount < (copy.urgent() ? URGENT_COPIES_PER_SOURCE : OTHER_COPIES_PER_SOURCE)) {
      lane.threadCount++;
      executor.execute(() -> runLane(lane));
    }
  }

  /** Returns the copies that wait or run. */
  synchronized List<Copy> listPendingCopies() {
    return List.copyOf(pendingCopies);
  }

  /** Returns the number of copies that have succeeded or failed. */
  synchronized long getEndedCount() {
    return endedCount;
  }

  private void runLane(Lane lane) {
    for (Copy copy; (copy = takeCopy(lane)) != null; ) {
      runCopy.accept(copy);
      endCopy(copy);
    }
  }

  private synchronized @Nullable Copy takeCopy(Lane lane) {
    Copy copy = Thread.currentThread().isInterrupted() ? null : lane.waitingCopies.poll();
    if (copy == null) {
      lane.threadCount--;
    }
    return copy;
  }

  private synchronized void endCopy(Copy copy) {
    pendingCopies.remove(copy);
    endedCount++;
  }
}
