package dev.keymine.engine.shuffle.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.kernel.record.RecordLayout;
import java.time.Duration;

/**
 * The tasks that one job has on one worker, and how much more that worker can take. A failure
 * affects only this worker's share, and successes restore it. Not thread-safe.
 */
final class Reducer {
  /** One task is searched while the next one is loaded, and a third fills the gaps. */
  private static final int MIN_TASK_COUNT = 3;

  /** One task of a small table keeps about this many threads busy. */
  private static final int THREADS_PER_TASK = 4;

  /**
   * One task with up to this share of the capacity keeps the cores busy while a large one loads.
   * The round of a further one would displace the worker's row copy.
   */
  private static final double SMALL_TASK_SHARE = 0.25;

  private static final double MIN_MEMORY_FACTOR = 1.0 / 64;
  private static final double MEMORY_RECOVERY_FACTOR = 1.25;

  /** It stays below the time for which a worker keeps the claim of a refused job. */
  private static final Duration MEMORY_DELAY = Duration.ofMillis(100);

  private static final Duration MIN_FAILURE_DELAY = Duration.ofMillis(250);
  private static final Duration MAX_FAILURE_DELAY = Duration.ofSeconds(30);

  WorkerCapacity capacity;
  private int taskCount;
  private double taskBytes;

  /** The share of its usual memory for tasks that the worker has been able to reserve. */
  private double memoryFactor = 1;

  private long delayNanos;
  private long failureDelayNanos;
  private long lastFailureNanos;

  Reducer(WorkerCapacity capacity, long nowNanos) {
    this.capacity = capacity;
    lastFailureNanos = nowNanos;
  }

  /** Returns the most planned bytes of a divisible task on a worker with {@code memoryBytes}. */
  static double computeMaxTaskBytes(long memoryBytes) {
    return computeCapacityBytes(memoryBytes) / 2;
  }

  int getTaskCount() {
    return taskCount;
  }

  /** Returns the planned bytes of all tasks that the worker can usually hold. */
  double getCapacityBytes() {
    return computeCapacityBytes(capacity.memoryBytes());
  }

  double getMaxTaskBytes() {
    return memoryFactor * computeMaxTaskBytes(capacity.memoryBytes());
  }

  /** Returns whether a recent failure speaks for using other workers. */
  boolean isBackingOff(long nowNanos) {
    return nowNanos - lastFailureNanos < delayNanos;
  }

  /** An urgent task does not wait for the end of a long one. */
  boolean hasFreeSlot(boolean isUrgent) {
    return taskCount - (isUrgent ? 1 : 0)
        < Math.max(MIN_TASK_COUNT, capacity.threadCount() / THREADS_PER_TASK);
  }

  /** Returns whether a task of {@code bytes} fits beside the running ones. One always may run. */
  boolean canHold(double bytes) {
    double capacityBytes = memoryFactor * getCapacityBytes();
    return taskCount == 0
        || taskBytes + bytes <= capacityBytes
        || (taskCount == 1 && taskBytes <= SMALL_TASK_SHARE * capacityBytes);
  }

  void addTask(double bytes) {
    taskCount++;
    taskBytes += bytes;
  }

  void removeTask(double bytes) {
    taskCount--;
    taskBytes -= bytes;
  }

  void recordSuccess() {
    failureDelayNanos = 0;
    memoryFactor = Math.min(1, MEMORY_RECOVERY_FACTOR * memoryFactor);
  }

  /** The tasks that were running at a failure mostly fail for the same cause, and count once. */
  void recordFailure(ErrorCode code, long startNanos, long nowNanos) {
    if (startNanos - lastFailureNanos < 0) {
      return;
    }
    lastFailureNanos = nowNanos;
    if (code == ErrorCode.MEMORY_EXHAUSTED) {
      memoryFactor = Math.max(MIN_MEMORY_FACTOR, memoryFactor / 2);
      delayNanos = MEMORY_DELAY.toNanos();
    } else {
      failureDelayNanos =
          Math.clamp(
              Math.max(2 * failureDelayNanos, failureDelayNanos == 0 ? 0 : nowNanos - startNanos),
              MIN_FAILURE_DELAY.toNanos(),
              MAX_FAILURE_DELAY.toNanos());
      delayNanos = failureDelayNanos;
    }
  }

  /** Makes the stages use other workers for a while. */
  void recordSlowness(long nowNanos) {
    lastFailureNanos = nowNanos;
    delayNanos = MAX_FAILURE_DELAY.toNanos();
  }

  private static double computeCapacityBytes(long memoryBytes) {
    return new MemoryBudget(memoryBytes).getBytes(Use.TASK_RECORDS) / RecordLayout.MEMORY_FACTOR;
  }
}
