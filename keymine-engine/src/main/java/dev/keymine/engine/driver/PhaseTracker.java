package dev.keymine.engine.driver;

import dev.keymine.engine.runtime.ReadUsage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Divides a job's statistics into phases, with the CPU time and memory that the workers report. */
public final class PhaseTracker {
  private final ClusterSession session;
  private final WorkerMonitor monitor;

  PhaseTracker(ClusterSession session, WorkerMonitor monitor) {
    this.session = session;
    this.monitor = monitor;
  }

  /** Ends the current phase, if any, and starts the phase {@code name}, unless that is empty. */
  public void startPhase(String name) {
    List<String> workerIds = new ArrayList<>(monitor.listRecentIds());
    if (monitor.listContactedIds().isEmpty()) {
      workerIds.addAll(
          session.snapshot.shards().stream()
              .map(shard -> shard.locations().getFirst().workerId())
              .distinct()
              .toList());
    }
    workerIds.retainAll(new HashSet<>(session.workers.listReachableIds()));
    session.statistics.startPhase(
        name, session.client.queryAvailableWorkers(workerIds, new ReadUsage(session.tag)).values());
    monitor.clearRecentIds();
  }
}
