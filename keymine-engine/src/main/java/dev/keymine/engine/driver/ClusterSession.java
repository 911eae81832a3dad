package dev.keymine.engine.driver;

import dev.keymine.engine.cluster.CrashGuard;
import dev.keymine.engine.cluster.CrashHistory;
import dev.keymine.engine.cluster.FileLocator;
import dev.keymine.engine.cluster.SplitPlacement;
import dev.keymine.engine.cluster.SplitSource;
import dev.keymine.engine.cluster.WorkerClient;
import dev.keymine.engine.cluster.WorkerRegistry;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.engine.runtime.SetSpool;
import dev.keymine.engine.runtime.WorkerContext;
import java.util.SplittableRandom;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/**
 * A job with all services of its driver. Only a class that shuffles rows, or creates one that does,
 * takes it. Others take a {@link JobContext} and the services that they use.
 */
public final class ClusterSession extends JobContext {
  public final WorkerContext context;
  public final WorkerRegistry workers;
  public final WorkerClient client;
  public final JobLeases leases;
  public final PhaseTracker phases;
  public final EncodedTable table;
  public final SplitPlacement placement;

  /** What the senders read: {@link #table}, or the files of a join. */
  public final SplitSource source;

  public final LinkProber links;
  public final AttemptRunner attempts;
  public final StageRunner stages;

  /** Shared by all shufflers of the job, since their outputs share the holders' disks. */
  public final DiskAdmission disks;

  /** Is closed when the driver ends. */
  public final SetSpool spool;

  /** Its tasks are interrupted and awaited when the driver ends. */
  public final ExecutorService background;

  private final boolean waitsForShards;

  /** {@code waitsForShards} is {@link JobKind#waitsForShards}. */
  ClusterSession(WorkerContext context, JobContext job, boolean waitsForShards) {
    super(job, job.snapshot);
    this.context = context;
    this.waitsForShards = waitsForShards;
    disks = new DiskAdmission();
    spool = new SetSpool(context.disk());
    background = Executors.newVirtualThreadPerTaskExecutor();
    workers =
        new WorkerRegistry(
            new WorkerCapacity(driverId, engineConfig.threadCount(), engineConfig.memoryBytes()),
            listener::listLiveWorkers,
            workerId -> context.transport().call(workerId, ProbeLink.Echo.createPadded()),
            System::nanoTime);
    CrashHistory crashes =
        new CrashHistory(
            new CrashHistory.Sources(
                listener::countLostWorkers,
                statistics::getSavedProgress,
                System::nanoTime,
                log::logMessage),
            config.crashDetectionTime(),
            new SplittableRandom());
    // A job that pauses or fails must still renew and release its state.
    client =
        new WorkerClient(
            new CrashGuard(context.transport(), crashes),
            context.transport(),
            workers,
            engineConfig.getCallConcurrency());
    leases = new JobLeases(job, client);
    phases = new PhaseTracker(job, workers, client);
    placement = new SplitPlacement(snapshot);
    table =
        new EncodedTable(
            job, client, new TableCopies(job, workers, client, context.transport(), placement));
    source = table;
    links = new LinkProber(job, workers, context.transport());
    attempts = new AttemptRunner(job, workers, links, source, waitsForShards);
    stages = new StageRunner(job, workers, client, placement, attempts);
  }

  /**
   * Creates a session of the job of {@code parent} whose senders read {@code files}, and no codes.
   */
  public ClusterSession(ClusterSession parent, FileLocator files) {
    super(parent, files.union);
    context = parent.context;
    waitsForShards = parent.waitsForShards;
    disks = parent.disks;
    spool = parent.spool;
    background = parent.background;
    workers = parent.workers;
    client = parent.client;
    leases = parent.leases;
    phases = parent.phases;
    table = parent.table;
    placement = files.placement;
    source = files;
    links = parent.links;
    attempts = new AttemptRunner(this, workers, links, source, waitsForShards);
    stages = new StageRunner(this, workers, client, placement, attempts);
  }
}
