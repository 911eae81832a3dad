package dev.keymine.engine.driver;

import dev.keymine.api.JobOptions;
import dev.keymine.common.Compute;
import dev.keymine.engine.job.JobListener;
import dev.keymine.engine.job.JobSpecification;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.storage.spi.Snapshot;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The description of one job, its compute threads and its diagnostics. It gives no access to other
 * workers.
 */
public class JobContext {
  public final JobTag tag;
  public final Snapshot snapshot;
  public final long rowCount;
  public final JobOptions options;
  public final SearchConfig config;
  public final JobListener listener;

  /** The id and the configuration of the driver's worker. */
  public final String driverId;

  public final EngineConfig engineConfig;

  public final Compute compute;
  public final JobLog log;
  public final JobStatisticsCollector statistics;

  /** When the job's first driver started, on this process's {@link System#nanoTime}. */
  final long firstStartNanos;

  private final AtomicLong lastTaskId;

  JobContext(
      JobSpecification specification,
      SearchConfig config,
      JobListener listener,
      EngineConfig engineConfig,
      Compute compute) {
    tag = specification.tag();
    snapshot = specification.snapshot();
    rowCount = snapshot.countRows();
    options = specification.options();
    this.config = config;
    this.listener = listener;
    driverId = engineConfig.workerId();
    this.engineConfig = engineConfig;
    this.compute = compute;
    log = new JobLog(tag.jobId());
    statistics = new JobStatisticsCollector(rowCount, listener);
    firstStartNanos =
        System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(specification.elapsedMillis());
    lastTaskId = new AtomicLong();
  }

  /** Creates a context of the same job as {@code parent}, on the rows of {@code snapshot}. */
  JobContext(JobContext parent, Snapshot snapshot) {
    tag = parent.tag;
    this.snapshot = snapshot;
    rowCount = snapshot.countRows();
    options = parent.options;
    config = parent.config;
    listener = parent.listener;
    driverId = parent.driverId;
    engineConfig = parent.engineConfig;
    compute = parent.compute;
    log = parent.log;
    statistics = parent.statistics;
    firstStartNanos = parent.firstStartNanos;
    lastTaskId = parent.lastTaskId;
  }

  /** Returns an id that is higher than all earlier ones of this driver. */
  public final long createTaskId() {
    return lastTaskId.incrementAndGet();
  }
}
