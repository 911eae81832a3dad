package dev.keymine.engine.driver;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.EngineConfig;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The workers that one driver can use: those that are live and answer it. */
public final class WorkerSet {
  /** How long a worker gets no waves after another worker has failed to reach it. */
  private static final Duration REDUCER_EXCLUSION = Duration.ofSeconds(30);

  private final EngineConfig localConfig;
  private final JobTag tag;
  private final JobListener listener;
  private final WorkerMonitor monitor;

  /** By worker id, the {@code System.nanoTime()} at which its exclusion as a reducer ends. */
  private final Map<String, Long> exclusionEndNanos = new ConcurrentHashMap<>();

  /** The result of the last {@link #refreshMembers}. Memory and thread counts are planned on it. */
  private volatile List<WorkerCapacity> members = List.of();

  WorkerSet(EngineConfig localConfig, JobTag tag, JobListener listener, WorkerMonitor monitor) {
    this.localConfig = localConfig;
    this.tag = tag;
    this.listener = listener;
    this.monitor = monitor;
  }

  /** Returns the workers that can reduce now. */
  public List<String> listReducerIds() {
    monitor.pingSilentWorkers(tag);
    List<String> ids = new ArrayList<>();
    long now = System.nanoTime();
    for (WorkerCapacity worker : WorkerCapacity.excludeDraining(listReachableWorkers())) {
      if (exclusionEndNanos.getOrDefault(worker.workerId(), now) - now <= 0) {
        ids.add(worker.workerId());
      }
    }
    return ids.isEmpty() ? List.of(localConfig.workerId()) : ids;
  }

  /** Returns the workers that answer, draining or not. */
  public List<String> listReachableIds() {
    List<String> ids = new ArrayList<>();
    for (WorkerCapacity worker : listReachableWorkers()) {
      ids.add(worker.workerId());
    }
    return ids;
  }

  /** Avoids a reducer that another worker could not reach, and returns the failure to throw. */
  public KeymineException excludeReducer(String workerId) {
    exclusionEndNanos.put(workerId, System.nanoTime() + REDUCER_EXCLUSION.toNanos());
    return new KeymineException(
        ErrorCode.UNAVAILABLE, "Reducer " + workerId + " did not answer another worker");
  }

  /** Returns the smallest memory pool of any worker. */
  public long getMinMemoryBytes() {
    long bytes = localConfig.memoryBytes();
    for (WorkerCapacity worker : members) {
      bytes = Math.min(bytes, worker.memoryBytes());
    }
    return bytes;
  }

  /** Returns the largest thread count of any worker. */
  public int getMaxThreadCount() {
    int count = 1;
    for (WorkerCapacity worker : members) {
      count = Math.max(count, worker.threadCount());
    }
    return count;
  }

  /** Replaces the members with the workers that are reachable now, and returns them. */
  List<WorkerCapacity> refreshMembers() {
    members = listReachableWorkers();
    return members;
  }

  /** Returns whether a worker that the leader reaches has not answered this driver. */
  boolean hasSilentWorkers() {
    return listener.listLiveWorkers().stream()
        .anyMatch(worker -> monitor.isSilent(worker.workerId()));
  }

  List<WorkerCapacity> getMembers() {
    return members;
  }

  /**
   * Pings, in the background, the workers that have not answered, so that they can be used again.
   */
  void pingSilentWorkers() {
    monitor.pingSilentWorkers(tag);
  }

  List<WorkerCapacity> listReachableWorkers() {
    List<WorkerCapacity> reachable = new ArrayList<>(listener.listLiveWorkers());
    reachable.removeIf(worker -> monitor.isSilent(worker.workerId()));
    return reachable;
  }
}
