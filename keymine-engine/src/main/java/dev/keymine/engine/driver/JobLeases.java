package dev.keymine.engine.driver;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.engine.cluster.PeriodicTask;
import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.runtime.RenewLease;
import dev.keymine.rpc.Request;
import java.util.Collection;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;

/** Keeps and releases a job's state on the workers, which drop it when its lease expires. */
public final class JobLeases {

  private final JobContext job;
  private final WorkerClient client;

  @GuardedBy("this")
  private final Set<Long> openLeaseIds = new HashSet<>();

  @GuardedBy("this")
  private long lastLeaseId;

  /** Keeps the state of one stage, task or wave on its workers until it is closed. Thread-safe. */
  public final class Lease implements AutoCloseable {
    /** Higher than the id of every earlier lease of this driver. */
    public final long id;

    /** The leases that were open with this one. Workers release all other earlier ones. */
    public final long[] openIds;

    private final Request<?> release;
    private final Set<String> workerIds = ConcurrentHashMap.newKeySet();
    private final PeriodicTask renewal = startRenewing(workerIds);

    private Lease(long id, long[] openIds, Request<?> release) {
      this.id = id;
      this.openIds = openIds;
      this.release = release;
    }

    public void addWorker(String workerId) {
      workerIds.add(workerId);
    }

    @Override
    public void close() {
      synchronized (JobLeases.this) {
        openLeaseIds.remove(id);
      }
      renewal.close();
      workerIds.forEach(workerId -> client.notifyWorker(workerId, release));
    }
  }

  JobLeases(JobContext job, WorkerClient client) {
    this.job = job;
    this.client = client;
  }

  /** Opens a lease. {@code createRelease} returns the request that releases a lease id. */
  public synchronized Lease openLease(LongFunction<Request<?>> createRelease) {
    openLeaseIds.add(++lastLeaseId);
    long[] openIds = openLeaseIds.stream().mapToLong(Long::longValue).toArray();
    return new Lease(lastLeaseId, openIds, createRelease.apply(lastLeaseId));
  }

  /** Renews the job's lease on {@code workerIds} until the returned task is closed. */
  public PeriodicTask startRenewing(Collection<String> workerIds) {
    return new PeriodicTask(
        RenewLease.INTERVAL,
        () -> workerIds.forEach(id -> client.notifyWorker(id, new RenewLease(job.tag))));
  }

  /** Releases the job's state on every worker that the driver has contacted, and on its own. */
  void releaseAll(boolean removeCheckpoint) {
    Set<String> workerIds = new HashSet<>(client.listContactedIds());
    workerIds.add(job.driverId);
    for (String workerId : workerIds) {
      client.notifyWorker(workerId, new FinishJob(job.tag, removeCheckpoint));
    }
  }
}
