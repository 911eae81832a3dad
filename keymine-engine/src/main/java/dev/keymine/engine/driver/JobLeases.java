package dev.keymine.engine.driver;

import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.runtime.RenewLease;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Keeps and releases a job's state on the workers, which drop it when its lease expires. */
public final class JobLeases {
  private static final Duration LEASE_RENEWAL_INTERVAL = Duration.ofSeconds(2);

  private final JobTag tag;
  private final String driverId;
  private final WorkerMonitor monitor;
  private final WorkerClient client;

  JobLeases(JobTag tag, String driverId, WorkerMonitor monitor, WorkerClient client) {
    this.tag = tag;
    this.driverId = driverId;
    this.monitor = monitor;
    this.client = client;
  }

  /** Renews the job's lease on {@code workerIds} until the returned thread is interrupted. */
  public Thread startRenewing(List<String> workerIds) {
    return Thread.startVirtualThread(() -> {
      try {
        while (true) {
          Thread.sleep(LEASE_RENEWAL_INTERVAL);
          workerIds.forEach(workerId -> client.notifyWorker(workerId, new RenewLease(tag)));
        }
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      }
    });
  }

  /** Releases the job's state on every worker that the driver has contacted, and on its own. */
  void releaseAll(boolean removeCheckpoint) {
    Set<String> workerIds = new HashSet<>(monitor.listContactedIds());
    workerIds.add(driverId);
    for (String workerId : workerIds) {
      client.notifyWorker(workerId, new FinishJob(tag, removeCheckpoint));
    }
  }
}
