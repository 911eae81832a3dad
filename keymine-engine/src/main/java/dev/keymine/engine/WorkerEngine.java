package dev.keymine.engine;

import dev.keymine.common.ComputePool;
import dev.keymine.engine.checkpoint.LogStore;
import dev.keymine.engine.cluster.PeriodicTask;
import dev.keymine.engine.cover.CompactSets;
import dev.keymine.engine.encoding.protocol.DropSnapshot;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.LostShards;
import dev.keymine.engine.encoding.protocol.SegmentProtocol.StoredSplits;
import dev.keymine.engine.encoding.worker.EncodingOperators;
import dev.keymine.engine.incremental.worker.BaselineOperators;
import dev.keymine.engine.incremental.worker.BaselineStore;
import dev.keymine.engine.incremental.worker.IncrementalOperators;
import dev.keymine.engine.job.WorkerCapacity;
import dev.keymine.engine.join.worker.JoinOperators;
import dev.keymine.engine.ranking.ColumnDescriber;
import dev.keymine.engine.result.ResultOperators;
import dev.keymine.engine.rule.worker.CountOperators;
import dev.keymine.engine.rule.worker.SampleOperators;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.FinishJob;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.engine.runtime.ProbeLink;
import dev.keymine.engine.runtime.ReadDiskHealth;
import dev.keymine.engine.runtime.ReadUsage;
import dev.keymine.engine.runtime.RenewLease;
import dev.keymine.engine.runtime.RunSpeedTest;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.engine.search.fingerprint.worker.FingerprintOperators;
import dev.keymine.engine.search.level.worker.CandidateOperators;
import dev.keymine.engine.search.level.worker.MinorityRowOperators;
import dev.keymine.engine.search.ranking.ValueMarker;
import dev.keymine.engine.search.region.worker.CellMeasurer;
import dev.keymine.engine.search.region.worker.RegionOperators;
import dev.keymine.engine.search.region.worker.RetainedStates;
import dev.keymine.engine.search.witness.worker.WitnessOperators;
import dev.keymine.engine.shuffle.worker.ShuffleOperators;
import dev.keymine.engine.snapshot.SnapshotOperators;
import dev.keymine.kernel.region.KernelSelector;
import dev.keymine.rpc.RequestRouter;
import dev.keymine.rpc.Transport;
import dev.keymine.storage.file.DataRoot;
import dev.keymine.storage.file.SharedDisk;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;

/** All operators of one worker, independent of the transport. */
public final class WorkerEngine implements AutoCloseable {
  /**
   * A job's state is released after this long without a request, since its driver is then gone.
   * Shuffles and encoding runs renew it, and a successor may need the memory.
   */
  private static final Duration JOB_LEASE = Duration.ofSeconds(30);

  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(5);
  private static final long PROCESS_ID = ThreadLocalRandom.current().nextLong();

  private final WorkerContext context;
  private final EncodingOperators encodings;
  private final LogStore checkpoints;
  private final BaselineStore baselines;
  private final PeriodicTask expiry;

  public WorkerEngine(EngineConfig config, Transport transport, DataRoot dataRoot) {
    this(config, transport, dataRoot, () -> {});
  }

  /** See {@link WorkerContext#diskProbe}. */
  public WorkerEngine(
      EngineConfig config, Transport transport, DataRoot dataRoot, Runnable diskProbe) {
    context =
        new WorkerContext(
            config,
            transport,
            dataRoot,
            new ComputePool(config.threadCount()),
            new MemoryPool(config.memoryBytes()),
            new JobRegistry(),
            new SharedDisk(config.cacheDirectory()),
            diskProbe,
            new KernelSelector());
    encodings = new EncodingOperators(context);
    checkpoints = new LogStore(context);
    baselines = new BaselineStore(config, context.disk());
    expiry = new PeriodicTask(EXPIRY_INTERVAL, () -> context.jobs().expireJobs(JOB_LEASE));
  }

  public void registerHandlers(RequestRouter router) {
    new SnapshotOperators(context).registerHandlers(router);
    new ColumnDescriber(context).registerHandlers(router);
    encodings.registerHandlers(router);
    // Before the shuffles' caches, since an evicted row copy costs every open stage its output.
    RetainedStates regionStates = new RetainedStates(context.memory());
    ShuffleOperators shuffles = new ShuffleOperators(context, encodings);
    shuffles.registerHandlers(router);
    new FingerprintOperators(context, shuffles).registerHandlers(router);
    new WitnessOperators(context, shuffles).registerHandlers(router);
    new CandidateOperators(context).registerHandlers(router);
    new MinorityRowOperators(context, shuffles).registerHandlers(router);
    new CellMeasurer(context, shuffles).registerHandlers(router);
    new CountOperators(context, shuffles).registerHandlers(router);
    new ValueMarker(context, shuffles).registerHandlers(router);
    new SampleOperators(context, shuffles).registerHandlers(router);
    new RegionOperators(context, baselines, regionStates).registerHandlers(router);
    new IncrementalOperators(context, shuffles).registerHandlers(router);
    baselines.registerHandlers(router);
    new BaselineOperators(context, baselines).registerHandlers(router);
    new JoinOperators(context, shuffles).registerHandlers(router);
    new ResultOperators(context).registerHandlers(router);
    CompactSets.registerHandler(router, context);
    router.registerAction(DropSnapshot.class, this::dropSnapshot);
    checkpoints.registerHandlers(router);
    ProbeLink.registerHandlers(router, context.transport());
    router.register(ReadUsage.class, this::readUsage);
    router.register(
        ReadDiskHealth.class,
        _ -> new ReadDiskHealth.Reply(context.disk().getHealth().isDegraded()));
    router.register(RunSpeedTest.class, RunSpeedTest::computeReply);
    router.registerAction(RenewLease.class, this::renewLease);
    router.registerAction(FinishJob.class, this::finishJob);
  }

  public WorkerContext getContext() {
    return context;
  }

  public LogStore getCheckpoints() {
    return checkpoints;
  }

  /** Returns the snapshots of which this worker has encoded columns, dictionaries or baselines. */
  public Set<String> listCachedSnapshotIds() {
    Set<String> snapshotIds = new HashSet<>(encodings.listCachedSnapshotIds());
    snapshotIds.addAll(baselines.listSnapshotIds());
    return snapshotIds;
  }

  /** Returns this worker's copies of segments. */
  public List<StoredSplits> listSegments() {
    return encodings.listSegments();
  }

  /** Until the next call, evicts no codes that a job needs and cannot get again. Never blocks. */
  public void pinCodes(List<LostShards> lostShards) {
    encodings.pinCodes(lostShards);
  }

  /** Returns the number of jobs that use this worker. */
  public int countActiveJobs() {
    return context.jobs().countActiveJobs(JOB_LEASE);
  }

  public WorkerCapacity getCapacity() {
    return new WorkerCapacity(
        context.config().workerId(),
        context.config().threadCount(),
        context.config().memoryBytes());
  }

  @Override
  public void close() {
    expiry.close();
    encodings.close();
    context.computePool().close();
  }

  private void dropSnapshot(DropSnapshot request) {
    baselines.dropSnapshot(request.snapshotId());
    encodings.dropSnapshot(request);
  }

  private ReadUsage.Reply readUsage(ReadUsage request) {
    context.jobs().admitJob(request.tag());
    long cpuNanos =
        ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO).toNanos();
    return new ReadUsage.Reply(
        PROCESS_ID, cpuNanos, context.config().threadCount(), context.memory().takePeakBytes());
  }

  private void renewLease(RenewLease request) {
    context.jobs().admitJob(request.tag());
  }

  private void finishJob(FinishJob request) {
    context.jobs().finishJob(request.tag());
    if (request.removeCheckpoint()) {
      checkpoints.removeLog(request.tag().jobId());
    }
  }
}
