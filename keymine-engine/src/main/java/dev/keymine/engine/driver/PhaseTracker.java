package dev.keymine.engine.driver;

import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.runtime.ReadUsage;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;

/** Divides a job's statistics into phases, with the CPU time and memory that the workers report. */
public final class PhaseTracker {
  private final JobContext job;
  private final WorkerRegistry workers;
  private final WorkerClient client;

  PhaseTracker(JobContext job, WorkerRegistry workers, WorkerClient client) {
    this.job = job;
    this.workers = workers;
    this.client = client;
  }

  /** Ends the current phase, if any, and starts the phase {@code name}, unless that is empty. */
  public void startPhase(String name) {
    job.log.logDetail(() -> "phase name=" + name);
    List<String> workerIds = new ArrayList<>(client.listRecentIds());
    if (client.listContactedIds().isEmpty()) {
      workerIds.addAll(
          job.snapshot.shards().stream()
              .map(shard -> shard.locations().getFirst().workerId())
              .distinct()
              .toList());
    }
    workerIds.retainAll(new HashSet<>(workers.listReachableIds()));
    job.statistics.startPhase(
        name, client.queryAvailableWorkers(workerIds, new ReadUsage(job.tag)).values());
    client.clearRecentIds();
  }
}
