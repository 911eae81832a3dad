package dev.keymine.engine.job;

import java.util.ArrayList;
import java.util.List;

/**
 * A live worker, with the size of its compute pool and of its memory pool.
 *
 * @param draining whether it may stop soon. It is neither reducer nor dictionary owner, and serves
 *     only the rows that no other worker has
 */
public record WorkerCapacity(String workerId, int threadCount, long memoryBytes, boolean draining) {
  public WorkerCapacity(String workerId, int threadCount, long memoryBytes) {
    this(workerId, threadCount, memoryBytes, false);
  }

  /** Returns the workers that are not draining, or all if every one is. */
  public static List<WorkerCapacity> excludeDraining(List<WorkerCapacity> workers) {
    List<WorkerCapacity> remaining = new ArrayList<>(workers);
    remaining.removeIf(WorkerCapacity::draining);
    return remaining.isEmpty() ? workers : remaining;
  }

  public static List<String> listIds(List<WorkerCapacity> workers) {
    List<String> ids = new ArrayList<>();
    for (WorkerCapacity worker : workers) {
      ids.add(worker.workerId);
    }
    return ids;
  }

  public WorkerCapacity withDraining(boolean newDraining) {
    return new WorkerCapacity(workerId, threadCount, memoryBytes, newDraining);
  }
}
