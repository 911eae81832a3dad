package dev.keymine.engine.shuffle.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.KeymineException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Semaphore;

/**
 * What the open waves of concurrent slots hold on each reducer. A wave starts once most reducers
 * have memory for it, and leaves out the others, so no slot waits for the stragglers of another.
 * Thread-safe.
 */
final class ReducerLoads {
  private static final double MIN_AVAILABLE_SHARE = 0.75;

  /** Reducing a load takes the memory of this share of a full load's records. */
  private static final double OVERHEAD_SHARE = 0.3;

  /** On average, this share of an open load's work is left. */
  private static final double REMAINING_WORK_SHARE = 0.5;

  /** Orders the waves that are being admitted, so that small ones cannot starve a large one. */
  final Semaphore admissionPermit = new Semaphore(1, true);

  private final double overheadBytes;
  private final double limitBytes;

  @GuardedBy("this")
  private final Map<String, List<Load>> loadsByWorker = new HashMap<>();

  /** The rows of one wave on one reducer. Releasing it again has no effect. */
  final class Load {
    private final String workerId;
    private final double bytes;
    private final double work;

    private Load(String workerId, double bytes, double work) {
      this.workerId = workerId;
      this.bytes = bytes;
      this.work = work;
    }

    void release() {
      synchronized (ReducerLoads.this) {
        getLoads(workerId).remove(this);
        ReducerLoads.this.notifyAll();
      }
    }
  }

  /** A reducer can hold {@code loadCount} loads of {@code capacityBytes}, or more small ones. */
  ReducerLoads(int loadCount, double capacityBytes) {
    overheadBytes = OVERHEAD_SHARE * capacityBytes;
    limitBytes = loadCount * (capacityBytes + overheadBytes);
  }

  /**
   * Waits until most of {@code count} among {@code workerIds} can hold a load of {@code bytes}, and
   * returns all that can.
   */
  synchronized Set<String> awaitAvailableWorkers(List<String> workerIds, int count, double bytes) {
    while (true) {
      Set<String> availableIds = new HashSet<>();
      for (String workerId : workerIds) {
        if (canHold(workerId, bytes)) {
          availableIds.add(workerId);
        }
      }
      if (availableIds.size() >= MIN_AVAILABLE_SHARE * Math.min(count, workerIds.size())) {
        return availableIds;
      }
      try {
        wait();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        throw KeymineException.from(e);
      }
    }
  }

  synchronized boolean canHold(String workerId, double bytes) {
    double totalBytes = bytes + overheadBytes;
    for (Load load : getLoads(workerId)) {
      totalBytes += load.bytes + overheadBytes;
    }
    return totalBytes <= limitBytes || getLoads(workerId).isEmpty();
  }

  synchronized Load addLoad(String workerId, double bytes, double work) {
    Load load = new Load(workerId, bytes, work);
    getLoads(workerId).add(load);
    return load;
  }

  /** Returns the work of the open loads of {@code workerId}. */
  synchronized double sumWork(String workerId) {
    double work = 0;
    for (Load load : getLoads(workerId)) {
      work += load.work;
    }
    return work;
  }

  double[] estimateBacklogs(List<String> workerIds) {
    double[] backlogs = new double[workerIds.size()];
    Arrays.setAll(backlogs, i -> REMAINING_WORK_SHARE * sumWork(workerIds.get(i)));
    return backlogs;
  }

  @GuardedBy("this")
  private List<Load> getLoads(String workerId) {
    return loadsByWorker.computeIfAbsent(workerId, _ -> new ArrayList<>());
  }
}
