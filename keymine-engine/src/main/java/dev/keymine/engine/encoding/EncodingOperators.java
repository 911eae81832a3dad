package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.AddTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.AddValues;
import dev.keymine.engine.encoding.EncodingProtocol.CachedEncodings;
import dev.keymine.engine.encoding.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.EncodingProtocol.CommitShard;
import dev.keymine.engine.encoding.EncodingProtocol.CopyShard;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeDictionaryColumns;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeDirectColumns;
import dev.keymine.engine.encoding.EncodingProtocol.EncodeSnapshot;
import dev.keymine.engine.encoding.EncodingProtocol.FinishRun;
import dev.keymine.engine.encoding.EncodingProtocol.GetRunStatus;
import dev.keymine.engine.encoding.EncodingProtocol.GetTemplateBases;
import dev.keymine.engine.encoding.EncodingProtocol.ListEncodings;
import dev.keymine.engine.encoding.EncodingProtocol.MaxCode;
import dev.keymine.engine.encoding.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.EncodingProtocol.ReadShardFile;
import dev.keymine.engine.encoding.EncodingProtocol.RegisterTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.RelayToOwner;
import dev.keymine.engine.encoding.EncodingProtocol.RunStatus;
import dev.keymine.engine.encoding.EncodingProtocol.SealTemplates;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.transport.RequestRouter;
import dev.keymine.engine.worker.WorkerContext;
import dev.keymine.storage.ShardReaders;
import java.time.Duration;

/** The worker side of the encoding: staging, dictionaries and the cache of encoded shards. */
public final class EncodingOperators implements AutoCloseable {
  private static final String RUN_STATE_KEY = "encoding run";
  private static final Duration EXPIRY_INTERVAL = Duration.ofSeconds(20);

  private final WorkerContext context;
  private final BlockCache blockCache;
  private final StagingArea staging;
  private final EncodedShardCache shards = new EncodedShardCache();
  private final ShardReplicator replicator;
  private final SharedRuns sharedRuns;
  private final Thread expiryThread;

  public EncodingOperators(WorkerContext context) {
    this(context, ShardReaders::open);
  }

  EncodingOperators(WorkerContext context, StagingArea.ReaderFactory readerFactory) {
    this.context = context;
    CacheDirectory directory = new CacheDirectory(context.config());
    blockCache = new BlockCache(context.memory(), directory);
    staging = new StagingArea(context, blockCache, readerFactory);
    replicator = new ShardReplicator(context, blockCache, shards, staging);
    sharedRuns = new SharedRuns(context);
    directory.addEvictor(shards::evictOne);
    directory.addEvictor(staging::evictOne);
    context.memory().addReclaimer(blockCache::reclaimMemory);
    context.memory().addReclaimer(staging::reclaimMemory);
    if (context.config().persistCache()) {
      shards.recoverShards(directory, blockCache);
    }
    expiryThread = Thread.startVirtualThread(this::expireIdleState);
  }

  public void registerHandlers(RequestRouter router) {
    router.register(ScanShard.class, staging::scanShard);
    router.register(DropSnapshot.class, this::dropSnapshot);
    router.register(
        ListEncodings.class,
        request -> new CachedEncodings(shards.listEncodings(request.snapshotId())));
    router.register(EncodeSnapshot.class, sharedRuns::joinRun);
    router.register(CopyShard.class, replicator::startCopy);
    router.register(ReadShardFile.class, replicator::readPart);
    router.register(OpenRun.class, this::openRun);
    router.register(GetRunStatus.class, request -> getRun(request.tag()).getStatus());
    router.register(FinishRun.class, this::finishRun);
    router.register(PrepareShard.class, request -> getRun(request.tag()).prepareShard(request));
    router.register(RegisterTemplates.class, this::registerTemplates);
    router.register(AddTemplates.class, request -> getRun(request.tag()).addTemplates(request));
    router.register(
        SealTemplates.class,
        request ->
            new MaxCode(getRun(request.tag()).getTemplates(request.columnIndex()).sealTemplates()));
    router.register(GetTemplateBases.class, this::getTemplateBases);
    router.register(EncodeDirectColumns.class, this::encodeDirectColumns);
    router.register(EncodeDictionaryColumns.class, this::encodeDictionaryColumns);
    router.register(AddValues.class, request -> getRun(request.tag()).addValues(request));
    router.register(
        CloseDictionaries.class, request -> getRun(request.tag()).closeDictionaries(request));
    router.register(RelayToOwner.class, request -> getRun(request.tag()).forwardRequest(request));
    router.register(CommitShard.class, this::commitShard);
  }

  /**
   * Returns an encoded shard, or throws {@code STATE_LOST}. Each call protects the shard from
   * eviction for a minute.
   */
  public EncodedShard getShard(String encodingId, int shardIndex) {
    return shards.get(encodingId, shardIndex);
  }

  @Override
  public void close() {
    expiryThread.interrupt();
    sharedRuns.close();
    replicator.close();
    staging.close();
    shards.close();
  }

  private void expireIdleState() {
    try {
      while (true) {
        Thread.sleep(EXPIRY_INTERVAL);
        staging.expireIdle();
        shards.expireIdle();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private Acknowledgement dropSnapshot(DropSnapshot request) {
    shards.dropSnapshot(request.snapshotId());
    return Acknowledgement.INSTANCE;
  }

  private RunState getRun(JobTag tag) {
    return context.jobs().get(tag, RUN_STATE_KEY, RunState.class);
  }

  private RunStatus openRun(OpenRun request) {
    String encodingId = request.tag().jobId();
    // The id becomes part of a file name.
    if (!encodingId.chars().allMatch(c -> c == '-' || Character.isLetterOrDigit(c))) {
      throw new KeymineException(ErrorCode.INVALID_ARGUMENT, "Invalid encodingId=" + encodingId);
    }
    shards.markSuperseded(request.snapshotId());
    return context
        .jobs()
        .getOrCreate(
            request.tag(),
            RUN_STATE_KEY,
            RunState.class,
            () -> new RunState(context, request, staging, blockCache))
        .getStatus();
  }

  private Acknowledgement finishRun(FinishRun request) {
    try {
      getRun(request.tag()).close(request.committed());
    } finally {
      context.jobs().finishJob(request.tag());
    }
    return Acknowledgement.INSTANCE;
  }

  private Acknowledgement registerTemplates(RegisterTemplates request) {
    return getRun(request.tag())
        .runStep(
            request.shardIndex(),
            "templates",
            encoder -> encoder.registerTemplates(request.plans()));
  }

  private PackedLongs getTemplateBases(GetTemplateBases request) {
    TemplateTable table = getRun(request.tag()).getTemplates(request.columnIndex());
    return PackedLongs.pack(table.getBases(request.indexes().unpack()));
  }

  private Acknowledgement encodeDirectColumns(EncodeDirectColumns request) {
    return getRun(request.tag())
        .runStep(
            request.shardIndex(),
            "direct",
            encoder -> encoder.encodeDirectColumns(request.offsets(), request.templates()));
  }

  private Acknowledgement encodeDictionaryColumns(EncodeDictionaryColumns request) {
    return getRun(request.tag())
        .runStep(
            request.shardIndex(),
            "dictionary " + request.waves().getFirst().getKey(),
            encoder -> encoder.encodeDictionaryColumns(request.waves()));
  }

  private Acknowledgement commitShard(CommitShard request) {
    RunState run = getRun(request.tag());
    return run.runStep(
        request.shardIndex(),
        "commit",
        encoder ->
            encoder.commitShard(
                run.getSnapshotId(), request.shardIndex(), request.columns(), shards));
  }
}
