package dev.keymine.engine.driver;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Compute;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.storage.spi.Snapshot;
import java.util.concurrent.atomic.AtomicLong;

/** What one driver uses to run one job: the job's description, and a service for each concern. */
public final class ClusterSession {
  public final WorkerContext context;
  public final JobTag tag;
  public final Snapshot snapshot;
  public final long rowCount;
  public final JobOptions options;
  public final SearchConfig config;
  public final JobListener listener;

  public final Compute compute;
  public final JobLog log;
  public final JobStatisticsCollector statistics;
  public final WorkerSet workers;
  public final WorkerClient client;
  public final JobLeases leases;
  public final PhaseTracker phases;
  public final EncodedTable table;
  public final StageRunner stages;

  private final AtomicLong lastTaskId;
  private final boolean waitsForShards;

  /** {@code waitsForShards} is {@link JobKind#waitsForShards}. */
  ClusterSession(
      WorkerContext context,
      JobSpecification specification,
      SearchConfig config,
      JobListener listener,
      boolean waitsForShards) {
    this.context = context;
    tag = specification.tag();
    snapshot = specification.snapshot();
    rowCount = snapshot.countRows();
    options = specification.options();
    this.config = config;
    this.listener = listener;

    WorkerMonitor monitor = new WorkerMonitor(context.transport());
    compute = context.getCompute(tag);
    log = new JobLog(tag.jobId());
    statistics = new JobStatisticsCollector(rowCount, listener);
    workers = new WorkerSet(context.config(), tag, listener, monitor);
    client = new WorkerClient(context, monitor);
    leases = new JobLeases(tag, context.config().workerId(), monitor, client);
    stages = new StageRunner(this);
    phases = new PhaseTracker(this, monitor);
    table = new EncodedTable(this, waitsForShards, null);
    lastTaskId = new AtomicLong();
    this.waitsForShards = waitsForShards;
  }

  /**
   * Creates a session of the job of {@code parent} on the shard files of {@code files}, which it
   * never encodes.
   */
  public ClusterSession(ClusterSession parent, FileLocator files) {
    context = parent.context;
    tag = parent.tag;
    snapshot = files.getUnion();
    rowCount = snapshot.countRows();
    options = parent.options;
    config = parent.config;
    listener = parent.listener;
    compute = parent.compute;
    log = parent.log;
    statistics = parent.statistics;
    workers = parent.workers;
    client = parent.client;
    leases = parent.leases;
    phases = parent.phases;
    lastTaskId = parent.lastTaskId;
    waitsForShards = parent.waitsForShards;
    stages = new StageRunner(this);
    table = new EncodedTable(this, waitsForShards, files);
  }

  /** Returns an id that is higher than all earlier ones of this driver. */
  public long createTaskId() {
    return lastTaskId.incrementAndGet();
  }
}
