package dev.keymine.engine.encoding;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.AddTemplates;
import dev.keymine.engine.encoding.EncodingProtocol.AddValues;
import dev.keymine.engine.encoding.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.EncodingProtocol.OwnerRequest;
import dev.keymine.engine.encoding.EncodingProtocol.PackedLongs;
import dev.keymine.engine.encoding.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.EncodingProtocol.RelayToOwner;
import dev.keymine.engine.encoding.EncodingProtocol.RunStatus;
import dev.keymine.engine.encoding.EncodingProtocol.ShardSummary;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.transport.Acknowledgement;
import dev.keymine.engine.worker.JobRegistry;
import dev.keymine.engine.worker.WorkerContext;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * What one worker holds for one encoding run: shard encoders, templates and dictionary partitions.
 */
final class RunState implements JobRegistry.Resource {
  private static final long MAX_SEGMENT_BYTES = 2L << 30;
  private static final long MAX_TEMPLATE_TABLE_BYTES = 64 << 20;
  private static final int PERMIT_BYTES = 1024;

  private final WorkerContext context;
  private final OpenRun run;
  private final StagingArea staging;
  private final BlockCache blockCache;
  private final Compute compute;
  private final ValueHasher hasher;
  private final OwnerRouter ownerRouter;
  private final long stateId = ThreadLocalRandom.current().nextLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private final MemoryAccount templateMemory;
  private final long maxSegmentBytes;
  private final Semaphore segmentPermits;
  private final Map<String, CompletableFuture<Acknowledgement>> steps = new ConcurrentHashMap<>();
  private volatile boolean closed;

  // Guarded by this.
  private final Map<Integer, ShardEncoder> encoders = new HashMap<>();
  private final List<StagingArea.Entry> pinnedShards = new ArrayList<>();
  private final Map<Integer, TemplateTable> templatesByColumn = new HashMap<>();
  private final Map<Long, DictionaryPartitions> partitionsByWave = new HashMap<>();

  RunState(WorkerContext context, OpenRun run, StagingArea staging, BlockCache blockCache) {
    this.context = context;
    this.run = run;
    this.staging = staging;
    this.blockCache = blockCache;
    compute = context.getCompute(run.tag());
    hasher = ValueHasher.withBits(context.config().hashBits());
    ownerRouter = new OwnerRouter(context, run);
    templateMemory = new MemoryAccount(context.memory());
    long segmentBudgetBytes = context.memory().getCapacityBytes() / 4;
    maxSegmentBytes = Math.min(segmentBudgetBytes, MAX_SEGMENT_BYTES);
    segmentPermits = new Semaphore(Math.toIntExact(segmentBudgetBytes / PERMIT_BYTES), true);
  }

  JobTag getTag() {
    return run.tag();
  }

  String getEncodingId() {
    return run.tag().jobId();
  }

  String getSnapshotId() {
    return run.snapshotId();
  }

  Compute getCompute() {
    return compute;
  }

  ValueHasher getHasher() {
    return hasher;
  }

  int getWorkerCount() {
    return run.workerCount();
  }

  int getOwnerCount() {
    return run.ownerIds().size();
  }

  boolean isLocal(int workerIndex) {
    return run.ownerIds().get(workerIndex).equals(context.config().workerId());
  }

  RunStatus getStatus() {
    checkOpen();
    return new RunStatus(stateId, receivedBytes.get());
  }

  PackedLongs callOwner(int ownerIndex, OwnerRequest request) {
    PackedLongs reply = ownerRouter.callOwner(ownerIndex, request);
    if (!isLocal(ownerIndex)) {
      receivedBytes.addAndGet(reply.block().length);
    }
    return reply;
  }

  PackedLongs forwardRequest(RelayToOwner request) {
    return ownerRouter.forwardRequest(request);
  }

  long getMaxSegmentBytes() {
    return maxSegmentBytes;
  }

  /**
   * Waits until the segments of this run leave {@code bytes} free, and runs {@code task} in them.
   */
  void runWithSegmentMemory(long bytes, Runnable task) {
    long reservedBytes = Math.min(bytes, maxSegmentBytes);
    Futures.callWithPermits(
        segmentPermits,
        (int) (reservedBytes / PERMIT_BYTES),
        () -> {
          try (MemoryAccount memory = new MemoryAccount(context.memory())) {
            MemoryAccount.retryWhileExhausted(() -> memory.reserve(reservedBytes));
            task.run();
          }
          return Acknowledgement.INSTANCE;
        });
  }

  ShardSummary prepareShard(PrepareShard request) {
    StagingArea.Entry entry =
        staging.pin(getTag(), request.shard(), request.path(), request.schema());
    synchronized (this) {
      if (!closed) {
        pinnedShards.add(entry);
        return encoders
            .computeIfAbsent(request.shardIndex(), _ -> createEncoder(entry.getShard()))
            .summarizeShard();
      }
    }
    staging.unpin(entry, false);
    throw createClosedFailure();
  }

  private ShardEncoder createEncoder(StagedShard staged) {
    BlockStore output =
        context.config().persistCache()
            ? blockCache.createPersistentStore()
            : blockCache.createScratchStore();
    return new ShardEncoder(this, staged, output, blockCache);
  }

  /**
   * Runs a step on a shard's encoder. A repeated request waits for the first and shares its result.
   */
  Acknowledgement runStep(int shardIndex, String stepName, Consumer<ShardEncoder> step) {
    ShardEncoder encoder = getEncoder(shardIndex);
    CompletableFuture<Acknowledgement> result = new CompletableFuture<>();
    CompletableFuture<Acknowledgement> earlier =
        steps.putIfAbsent(shardIndex + "/" + stepName, result);
    if (earlier != null) {
      return Futures.await(earlier.copy());
    }
    try {
      step.accept(encoder);
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(
          new KeymineException(ErrorCode.STATE_LOST, "Step " + stepName + " failed: " + e, e));
      throw e;
    }
    result.complete(Acknowledgement.INSTANCE);
    return Acknowledgement.INSTANCE;
  }

  private synchronized ShardEncoder getEncoder(int shardIndex) {
    ShardEncoder encoder = encoders.get(shardIndex);
    if (encoder == null) {
      throw createClosedFailure();
    }
    return encoder;
  }

  PackedLongs addTemplates(AddTemplates request) {
    if (getWorkerCount() > 1) {
      receivedBytes.addAndGet(
          request.templates().getSizeBytes() + (long) Long.BYTES * request.bounds().length);
    }
    TemplateTable table = getTemplates(request.columnIndex());
    return computeWithMemory(() ->
        PackedLongs.pack(table.add(ValueBuffer.unpack(request.templates()), request.bounds())));
  }

  synchronized TemplateTable getTemplates(int columnIndex) {
    checkOpen();
    long maxBytes = Math.min(context.memory().getCapacityBytes() / 32, MAX_TEMPLATE_TABLE_BYTES);
    return templatesByColumn.computeIfAbsent(
        columnIndex, _ -> new TemplateTable(hasher, maxBytes, templateMemory::reserve));
  }

  PackedLongs addValues(AddValues request) {
    receivedBytes.addAndGet(request.values().values().getSizeBytes());
    DictionaryPartitions partitions = getPartitions(request.wave());
    return computeWithMemory(() ->
        PackedLongs.pack(
            partitions.addValues(request.partitionIndex(), request.values().decompress())));
  }

  private PackedLongs computeWithMemory(Supplier<PackedLongs> task) {
    AtomicReference<PackedLongs> reply = new AtomicReference<>();
    MemoryAccount.retryWhileExhausted(() -> reply.set(compute.call(task)));
    return Objects.requireNonNull(reply.get());
  }

  PackedLongs closeDictionaries(CloseDictionaries request) {
    long[] maxCodes = new long[request.waves().size()];
    Arrays.setAll(maxCodes, i -> getPartitions(request.waves().get(i)).close());
    return PackedLongs.pack(maxCodes);
  }

  /** Returns a wave's partitions. A closed wave stays in the map, so that it cannot be reopened. */
  synchronized DictionaryPartitions getPartitions(DictionaryWave wave) {
    checkOpen();
    return partitionsByWave.computeIfAbsent(
        wave.getKey(), _ -> new DictionaryPartitions(wave, hasher, context.memory()));
  }

  void checkOpen() {
    if (closed) {
      throw createClosedFailure();
    }
  }

  private KeymineException createClosedFailure() {
    return new KeymineException(
        ErrorCode.STATE_LOST,
        "Worker %s has released its state of %s"
            .formatted(context.config().workerId(), getEncodingId()));
  }

  /**
   * Releases everything but the committed shards, and the staged ones unless {@code dropStaged}.
   */
  synchronized void close(boolean dropStaged) {
    closed = true;
    encoders.values().forEach(ShardEncoder::release);
    encoders.clear();
    partitionsByWave.values().forEach(DictionaryPartitions::close);
    templatesByColumn.clear();
    templateMemory.close();
    pinnedShards.forEach(entry -> staging.unpin(entry, dropStaged));
    pinnedShards.clear();
  }

  @Override
  public void release() {
    if (!closed) {
      Thread.startVirtualThread(() -> close(false));
    }
  }
}
