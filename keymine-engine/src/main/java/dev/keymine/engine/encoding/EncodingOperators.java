package dev.keymine.engine.encoding;

import dev.keymine.engine.encoding.EncodingProtocol.ActivateRun;
import dev.keymine.engine.encoding.EncodingProtocol.AddTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.AddValues;
import dev.keymine.engine.encoding.EncodingProtocol.CachedColumns;
import dev.keymine.engine.encoding.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.EncodingProtocol.CopyShard;
import dev.keymine.engine.encoding.EncodingProtocol.DiscardStagedShards;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeColumns;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeSnapshot;
import dev.keymine.engine.encoding.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.EncodingProtocol.GetRunStatus;
import dev.keymine.engine.encoding.EncodingProtocol.GetTemplateBases;
import dev.keymine.engine.encoding.EncodingProtocol.ListColumns;
import dev.keymine.engine.encoding.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.EncodingProtocol.OpenedRun;
import dev.keymine.engine.encoding.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.EncodingProtocol.ReadColumnFile;
import dev.keymine.engine.encoding.EncodingProtocol.RegisterTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.RelayRequest;
import dev.keymine.engine.encoding.EncodingProtocol.RelayToOwner;
import dev.keymine.engine.encoding.EncodingProtocol.RunStatus;
import dev.keymine.engine.encoding.EncodingProtocol.StepResult;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.RequestRouter;
import dev.keymine.engine.worker.WorkerContext;
import dev.keymine.storage.ShardReaders;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** The worker side of the encoding: staging, dictionaries and the cache of encoded shards. */
public final class EncodingOperators implements AutoCloseable {
  private static final String RUN_STATE_KEY = "encoding run";
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(20);

  /** Differs from the index of every {@link EncodeColumns}. */
  private static final int REGISTRATION_STEP_INDEX = -1;

  private final WorkerContext context;
  private final WorkerCaches caches;
  private final ShardReplicator replicator;
  private final SharedRuns sharedRuns;
  private final Thread expiryThread;

  public EncodingOperators(WorkerContext context) {
    this(context, ShardReaders::open);
  }

  EncodingOperators(WorkerContext context, StagingArea.ReaderFactory readerFactory) {
    this.context = context;
    caches = WorkerCaches.openCaches(context, readerFactory);
    replicator = new ShardReplicator(context, caches);
    sharedRuns = new SharedRuns(context, caches.shards());
    expiryThread = Thread.startVirtualThread(this::expireIdleState);
  }

  public void registerHandlers(RequestRouter router) {
    router.register(ScanShard.class, caches.staging()::scanShard);
    router.register(DropSnapshot.class, this::dropSnapshot);
    router.register(ListColumns.class, this::listColumns);
    router.register(DiscardStagedShards.class, this::discardStagedShards);
    router.register(EncodeSnapshot.class, sharedRuns::joinRun);
    router.register(CopyShard.class, replicator::startCopy);
    router.register(ReadColumnFile.class, replicator::readPart);
    router.register(
        RelayRequest.class, request -> RelayRouter.forwardRequest(context.transport(), request));
    router.register(OpenRun.class, this::openRun);
    router.register(ActivateRun.class, request -> getRun(request.tag()).activateState(request));
    router.register(GetRunStatus.class, request -> getRun(request.tag()).renewLease());
    router.register(FinishRun.class, this::finishRun);
    router.register(PrepareShard.class, request -> getRun(request.tag()).prepareShard(request));
    router.register(RegisterTemplates.class, this::registerTemplates);
    router.register(AddTemplates.class, request -> getRun(request.tag()).addTemplates(request));
    router.register(
        GetTemplateBases.class, request -> getRun(request.tag()).getOwner().handleRequest(request));
    router.register(EncodeColumns.class, this::encodeColumns);
    router.register(AddValues.class, request -> getRun(request.tag()).addValues(request));
    router.register(
        CloseDictionaries.class, request -> getRun(request.tag()).closeDictionaries(request));
    router.register(RelayToOwner.class, request -> getRun(request.tag()).forwardRequest(request));
  }

  /**
   * Returns an encoded shard, or throws {@code STATE_LOST}. Each call protects the shard from
   * eviction for a minute.
   */
  public EncodedShard getShard(String encodingId, int shardIndex) {
    EncodingId id = EncodingId.parse(encodingId);
    return caches.shards().getShard(id.snapshotId(), shardIndex, id.versions());
  }

  public Set<String> listCachedSnapshotIds() {
    Set<String> snapshotIds = new HashSet<>(caches.shards().listSnapshotIds());
    snapshotIds.addAll(caches.dictionaries().listSnapshotIds());
    return snapshotIds;
  }

  @Override
  public void close() {
    expiryThread.interrupt();
    sharedRuns.close();
    replicator.close();
    caches.close();
  }

  private void expireIdleState() {
    try {
      while (true) {
        Thread.sleep(EXPIRY_INTERVAL);
        caches.staging().expireIdle();
        caches.shards().expireIdle();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private CachedColumns listColumns(ListColumns request) {
    return new CachedColumns(
        caches.shards().listColumns(request.snapshotId()),
        caches.staging().hasShardsForNextRun(request.snapshotId()));
  }

  private Acknowledgement discardStagedShards(DiscardStagedShards request) {
    caches.staging().discardSnapshot(request.snapshotId());
    return Acknowledgement.INSTANCE;
  }

  private Acknowledgement dropSnapshot(DropSnapshot request) {
    caches.staging().discardSnapshot(request.snapshotId());
    caches.shards().dropSnapshot(request.snapshotId());
    caches.dictionaries().dropSnapshot(request.snapshotId());
    return Acknowledgement.INSTANCE;
  }

  private RunState getRun(JobTag tag) {
    return context.jobs().get(tag, RUN_STATE_KEY, RunState.class);
  }

  private OpenedRun openRun(OpenRun request) {
    RunState run =
        context
            .jobs()
            .getOrCreate(
                request.tag(),
                RUN_STATE_KEY,
                RunState.class,
                () -> new RunState(context, request, caches));
    return new OpenedRun(
        run.getStateId(), caches.dictionaries().listDictionaries(request.snapshotId()));
  }

  private RunStatus finishRun(FinishRun request) {
    try {
      RunState run = getRun(request.tag());
      run.close(request.complete());
      return run.getStatus();
    } finally {
      context.jobs().finishJob(request.tag());
    }
  }

  private StepResult registerTemplates(RegisterTemplates request) {
    return getRun(request.tag())
        .runStep(
            request.shardIndex(),
            REGISTRATION_STEP_INDEX,
            encoder -> {
              encoder.registerTemplates(request.plans());
              return List.of();
            });
  }

  private StepResult encodeColumns(EncodeColumns request) {
    return getRun(request.tag())
        .runStep(
            request.shardIndex(),
            request.stepIndex(),
            encoder -> encoder.encodeColumns(request.plans(), context.config().persistCache()));
  }
}
