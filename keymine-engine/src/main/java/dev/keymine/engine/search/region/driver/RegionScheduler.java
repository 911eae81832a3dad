package dev.keymine.engine.search.region.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.search.region.round.RegionTask;
import dev.keymine.engine.search.state.ShuffleSlots;
import dev.keymine.lattice.ColumnSet;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Searches the tasks of the whole lattice on several slots, so that one task uses the network or
 * the driver's cores while the others are reduced, and no reducer idles at the end of a round.
 */
public final class RegionScheduler {
  /**
   * The most heavy splits of one pivot that only balance the load. Further columns do not spread a
   * value that is heavy on all of them, and each split multiplies the shuffles.
   */
  private static final int MAX_BALANCING_SPLIT_COUNT = 16;

  private final RegionSplit root;
  private final TaskSearch search;
  private final Listener listener;

  /** The started pivots that have not been reported, oldest first. */
  @GuardedBy("this")
  private final Deque<Pivot> pivots = new ArrayDeque<>();

  /** See {@link RegionTaskShuffler#searchTask}. */
  interface TaskSearch {
    @Nullable RegionSplit searchTask(RegionTask task, boolean balanced);
  }

  /** Is called by one thread at a time. */
  public interface Listener {
    boolean acceptsNewPivot();

    /** Pivots are reported in the order of their start, since each relies on the earlier ones. */
    void reportPivot(ColumnSet pivot, int remainingCount);
  }

  /** A branch of the root. */
  private static final class Pivot {
    final ColumnSet route;
    final Deque<RegionSplit> splits = new ArrayDeque<>();
    int runningCount;
    int splitCount;

    Pivot(ColumnSet route) {
      this.route = route;
    }
  }

  private record Assignment(Pivot pivot, RegionTask task, boolean balanced) {}

  RegionScheduler(RegionSplit root, TaskSearch search, Listener listener) {
    this.root = root;
    this.search = search;
    this.listener = listener;
  }

  /** Searches pivots while the listener accepts them, and returns whether none is left. */
  boolean searchPivots(int slotCount) {
    var _ =
        ShuffleSlots.mapConcurrently(
            IntStream.range(0, slotCount).boxed().toList(),
            slotCount,
            slot -> {
              for (Assignment assignment = takeAssignment();
                  assignment != null;
                  assignment = takeAssignment()) {
                finishAssignment(
                    assignment.pivot, search.searchTask(assignment.task, assignment.balanced));
              }
              return slot;
            });
    return root.countTasks() == 0;
  }

  /** Waits for a task to search, and returns null if there will be none. */
  private synchronized @Nullable Assignment takeAssignment() {
    while (true) {
      for (Pivot pivot : pivots) {
        pivot.splits.removeIf(split -> split.countTasks() == 0);
      }
      reportFinishedPivots();
      for (Pivot pivot : pivots) {
        if (!pivot.splits.isEmpty()) {
          return startAssignment(pivot, pivot.splits.getLast().takeTask());
        }
      }
      if (listener.acceptsNewPivot() && root.countTasks() > 0) {
        RegionTask task = root.takeTask();
        pivots.addLast(new Pivot(task.route()));
        return startAssignment(pivots.getLast(), task);
      }
      if (pivots.isEmpty()) {
        return null;
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(e);
      }
    }
  }

  @GuardedBy("this")
  private void reportFinishedPivots() {
    while (!pivots.isEmpty()
        && pivots.getFirst().runningCount == 0
        && pivots.getFirst().splits.isEmpty()) {
      listener.reportPivot(pivots.removeFirst().route, pivots.size() + root.countTasks());
      notifyAll();
    }
  }

  private static Assignment startAssignment(Pivot pivot, RegionTask task) {
    pivot.runningCount++;
    return new Assignment(pivot, task, pivot.splitCount < MAX_BALANCING_SPLIT_COUNT);
  }

  private synchronized void finishAssignment(Pivot pivot, @Nullable RegionSplit heavyRows) {
    pivot.runningCount--;
    if (heavyRows != null) {
      pivot.splits.addLast(heavyRows);
      pivot.splitCount++;
    }
    notifyAll();
  }
}
