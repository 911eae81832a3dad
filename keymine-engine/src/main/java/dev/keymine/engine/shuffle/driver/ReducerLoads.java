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
 * What the open waves of concurrent lanes hold on each reducer. A wave starts once most reducers
 * have memory for it, and leaves out the others, so no lane waits for the stragglers of another.
 * Thread-safe.
 */
final class ReducerLoads {
  private static final double MIN_AVAILABLE_SHARE = 0.75;

  /** Reducing a part takes the memory of this share of a full part's records. */
  private static final double OVERHEAD_SHARE = 0.3;

  /** On average, this share of an open part's work is left. */
  private static final double REMAINING_WORK_SHARE = 0.5;

  /** Orders the waves that are being admitted, so that small ones cannot starve a large one. */
  final Semaphore admissionPermit = new Semaphore(1, true);

  private final double overheadBytes;
  private final double limitBytes;

  @GuardedBy("this")
  private final Map<String, List<Part>> partsByWorker = new HashMap<>();

  /** The rows of one wave on one reducer. Releasing it again has no effect. */
  final class Part {
    private final String workerId;
    private final double bytes;
    private final double work;

    private Part(String workerId, double bytes, double work) {
      this.workerId = workerId;
      this.bytes = bytes;
      this.work = work;
    }

    void release() {
      synchronized (ReducerLoads.this) {
        getParts(workerId).remove(this);
        ReducerLoads.this.notifyAll();
      }
    }
  }

  /** A reducer can hold {@code partCount} parts of {@code capacityBytes}, or more small ones. */
  ReducerLoads(int partCount, double capacityBytes) {
    overheadBytes = OVERHEAD_SHARE * capacityBytes;
    limitBytes = partCount * (capacityBytes + overheadBytes);
  }

  /**
   * Waits until most of {@code count} among {@code workerIds} can hold a part of {@code bytes}, and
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
    for (Part part : getParts(workerId)) {
      totalBytes += part.bytes + overheadBytes;
    }
    return totalBytes <= limitBytes || getParts(workerId).isEmpty();
  }

  synchronized Part addPart(String workerId, double bytes, double work) {
    Part part = new Part(workerId, bytes, work);
    getParts(workerId).add(part);
    return part;
  }

  /** Returns the work of the open parts of {@code workerId}. */
  synchronized double sumWork(String workerId) {
    double work = 0;
    for (Part part : getParts(workerId)) {
      work += part.work;
    }
    return work;
  }

  double[] estimateBacklogs(List<String> workerIds) {
    double[] backlogs = new double[workerIds.size()];
    Arrays.setAll(backlogs, i -> REMAINING_WORK_SHARE * sumWork(workerIds.get(i)));
    return backlogs;
  }

  @GuardedBy("this")
  private List<Part> getParts(String workerId) {
    return partsByWorker.computeIfAbsent(workerId, _ -> new ArrayList<>());
  }
}
