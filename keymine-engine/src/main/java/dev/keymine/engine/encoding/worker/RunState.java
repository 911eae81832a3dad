package dev.keymine.engine.encoding.worker;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.Futures;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.dictionary.DictionaryOwner;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ActivateRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.AddTemplates;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.AddValues;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CloseDictionaries;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.LookupReply;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OpenRun;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OwnerReply;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.OwnerRequest;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RelayRequest;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReservationReply;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReserveColumns;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.RunStatus;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ShardSummary;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.StepResult;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.TemplateRanges;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.TemplateReply;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.encoding.staging.ColumnBudget;
import dev.keymine.engine.encoding.staging.StagedShard;
import dev.keymine.engine.encoding.staging.StagingArea;
import dev.keymine.engine.encoding.values.ColumnSummary;
import dev.keymine.engine.encoding.values.LookupBuffers;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.JobRegistry;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.rpc.Relay;
import dev.keymine.rpc.RelayRouter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** What one worker holds for one encoding run: its shards' encoders and its dictionaries. */
final class RunState implements JobRegistry.Resource {
  private static final long MAX_SEGMENT_BYTES = 2L << 30;
  private static final int PERMIT_BYTES = 1024;

  /** The buffers of a scan in progress are outside the memory pool. */
  private static final int MIN_SCAN_PERMIT_COUNT = 16;

  private final WorkerContext context;
  private final OpenRun run;
  final WorkerCaches caches;
  final Compute compute;
  final ValueHasher hasher;
  final LookupBuffers.Pool buffers;
  private final RelayRouter ownerRouter;
  final Relay relay;
  private final DictionaryOwner owner;
  final long stateId = ThreadLocalRandom.current().nextLong();
  private final AtomicLong receivedBytes = new AtomicLong();
  private final Object activationLock = new Object();
  final long maxSegmentBytes;
  private final Semaphore segmentPermits;
  private final Semaphore partitioningPermits;
  private final Semaphore scanPermits;
  private final Map<ColumnVersion, ColumnHeader> headersByVersion = new ConcurrentHashMap<>();

  /** Null until the state is activated. */
  private volatile @Nullable Set<ColumnVersion> reusedVersions;

  private volatile boolean closed;

  @GuardedBy("this")
  private final Map<Integer, PinnedShard> pinnedShards = new HashMap<>();

  /** By step index and then by shard index. */
  @GuardedBy("this")
  private final NavigableMap<Integer, Map<Integer, CompletableFuture<StepResult>>> steps =
      new TreeMap<>();

  @GuardedBy("this")
  private int finishedStepCount;

  @GuardedBy("this")
  private boolean stepsStarted;

  /** The columns that this run has requested of each shard, by its index. */
  @GuardedBy("this")
  private final Map<Integer, Integer> columnCountsByShard = new HashMap<>();

  @GuardedBy("this")
  private long stagedColumnCount;

  /** A prepared shard. The run's lock guards {@code pendingColumns}, which are not stored yet. */
  private record PinnedShard(
      StagingArea.Entry entry, ShardEncoder encoder, BitSet pendingColumns) {}

  RunState(WorkerContext context, OpenRun run, WorkerCaches caches) {
    this.context = context;
    this.run = run;
    this.caches = caches;
    compute = context.getCompute(run.tag());
    hasher = ValueHasher.withBits(context.config().hashBits());
    ownerRouter = RelayRequest.createRouter(context, run.tag(), run.relayIds());
    if (context.config().routing().usesRelays(run.workerCount(), context.config().memoryBytes())) {
      ownerRouter.routeThroughGrid(run.ownerIds());
    }
    relay = new Relay(context.transport());
    buffers =
        new LookupBuffers.Pool(
            compute, context.config().memoryBytes(), caches.staging().getLargeTaskLimiter());
    owner = new DictionaryOwner(context, run, hasher, buffers, caches.dictionaries());
    partitioningPermits =
        new Semaphore(run.workerCount() == 1 ? compute.getThreadCount() : 1, true);
    scanPermits = new Semaphore(Math.max(MIN_SCAN_PERMIT_COUNT, compute.getThreadCount()), true);
    long segmentBudgetBytes = MemoryBudget.of(context.memory()).getBytes(Use.ENCODING_SEGMENTS);
    maxSegmentBytes = Math.min(segmentBudgetBytes, MAX_SEGMENT_BYTES);
    segmentPermits = new Semaphore(Math.toIntExact(segmentBudgetBytes / PERMIT_BYTES), true);
  }

  JobTag getTag() {
    return run.tag();
  }

  String getSnapshotId() {
    return run.snapshotId();
  }

  int getWorkerCount() {
    return run.workerCount();
  }

  boolean isLocal(int ownerIndex) {
    return run.ownerIds().get(ownerIndex).equals(context.config().workerId());
  }

  DictionaryOwner getOwner() {
    checkActive();
    return owner;
  }

  RunStatus activateState(ActivateRun request) {
    if (request.stateId() != stateId) {
      throw createLostFailure();
    }
    synchronized (activationLock) {
      // Each shard's request repeats the activation, and retainColumns passes over all files.
      if (!request.reusedVersions().equals(reusedVersions)) {
        reusedVersions = request.reusedVersions();
        retainColumns(true);
      }
    }
    return getStatus();
  }

  RunStatus renewLease() {
    retainColumns(false);
    return getStatus();
  }

  private void retainColumns(boolean supersedesOthers) {
    Set<ColumnVersion> reused = reusedVersions;
    if (reused != null) {
      caches
          .shards()
          .retainColumns(run.snapshotId(), createVersionFilter(reused), supersedesOthers);
    }
  }

  /** Accepts the versions that this run creates, and those that are a part of {@code reused}. */
  private Predicate<ColumnVersion> createVersionFilter(Set<ColumnVersion> reused) {
    return version ->
        version.isCreatedBy(run.tag().jobId())
            || reused.stream().anyMatch(other -> other.includes(version));
  }

  /** Returns the heap of the staged shards and the encoded files that this run needs. */
  synchronized long estimateHeapBytes() {
    checkActive();
    return pinnedShards.values().stream()
            .mapToLong(shard -> shard.entry.getShard().estimateHeapBytes())
            .sum()
        + caches
            .shards()
            .estimateHeapBytes(
                run.snapshotId(), createVersionFilter(Objects.requireNonNull(reusedVersions)));
  }

  RunStatus getStatus() {
    return new RunStatus(receivedBytes.get(), context.disk().getHealth().isDegraded());
  }

  /** Sends {@code request} to an owner, or passes it to {@code handler} if that is this worker. */
  <R extends OwnerReply, Q extends OwnerRequest<R>> R callOwner(
      int ownerIndex, Q request, BiFunction<DictionaryOwner, Q, R> handler) {
    if (isLocal(ownerIndex)) {
      return handler.apply(getOwner(), request);
    }
    R reply = ownerRouter.callOnAnyRoute(run.ownerIds().get(ownerIndex), request);
    receivedBytes.addAndGet(reply.getSizeBytes());
    return reply;
  }

  TemplateReply addTemplates(AddTemplates request) {
    for (TemplateRanges column : request.columns()) {
      receivedBytes.addAndGet(
          column.templates().getSizeBytes() + (long) Long.BYTES * column.bounds().length);
    }
    return getOwner().addTemplates(request);
  }

  LookupReply addValues(AddValues request) {
    request.lookups().forEach(lookup -> receivedBytes.addAndGet(lookup.values().getSizeBytes()));
    return getOwner().addValues(request);
  }

  RunStatus closeDictionaries(CloseDictionaries request) {
    request.plans().forEach(getOwner()::closePass);
    return getStatus();
  }

  /**
   * Waits until the segments of this run leave {@code bytes} free, and runs {@code task} in them.
   */
  void runWithSegmentMemory(long bytes, Runnable task) {
    long reservedBytes = Math.min(bytes, maxSegmentBytes);
    Futures.runWithPermits(
        segmentPermits,
        (int) (reservedBytes / PERMIT_BYTES),
        () -> {
          try (MemoryAccount memory = new MemoryAccount(context.getMemory(run.tag()))) {
            MemoryAccount.retryWhileExhausted(() -> {
              memory.reserve(reservedBytes);
              return memory;
            });
            task.run();
          }
        });
  }

  /** Runs {@code task} when no other segment is being partitioned, so that one can be sent. */
  void runPartitioning(Runnable task) {
    Futures.runWithPermits(partitioningPermits, 1, task);
  }

  /** Returns one header for all shards, since the cache would keep the copy of each request. */
  ColumnHeader internHeader(ColumnHeader header) {
    return headersByVersion.computeIfAbsent(header.version(), _ -> header);
  }

  synchronized ReservationReply reserveColumns(ReserveColumns request) {
    checkActive();
    return new ReservationReply(caches.staging().tryReserveColumns(request));
  }

  ShardSummary prepareShard(PrepareShard request) {
    var _ = activateState(request.activation());
    admitColumns(request);
    StagingArea.Entry entry =
        Futures.callWithPermits(
            scanPermits,
            1,
            () -> {
              checkActive();
              return caches.staging().pin(request, this::estimateHeapBytes);
            });
    StagedShard staged = entry.getShard();
    if (!tryAddEncoder(request, entry)) {
      throw createLostFailure();
    }
    List<ColumnSummary> summaries = new ArrayList<>();
    List<long[]> byteCounts = new ArrayList<>();
    for (int columnIndex : request.columnIndexes()) {
      summaries.add(staged.getColumn(columnIndex).getSummary());
      byteCounts.add(
          request.samplesBytes()
              ? ByteSampler.countBytes(staged, columnIndex, buffers)
              : new long[0]);
    }
    return new ShardSummary(summaries, byteCounts, staged.scanNanosPerByte());
  }

  /** Throws {@code LIMIT_EXCEEDED} if this run alone exceeds the {@link ColumnBudget}. */
  private synchronized void admitColumns(PrepareShard request) {
    int columnCount = request.columnIndexes().length;
    int chargedCount = ColumnBudget.countChargedColumns(columnCount);
    Integer earlierCount = columnCountsByShard.put(request.shardIndex(), chargedCount);
    stagedColumnCount += chargedCount - (earlierCount == null ? 0 : earlierCount);
    if (stagedColumnCount > ColumnBudget.MAX_COLUMN_COUNT) {
      throw new KeymineException(
          ErrorCode.LIMIT_EXCEEDED,
          "Worker %s would encode more than the limit of %d shards of %d columns, which is one column of one shard for each %d KiB of its heap; use fewer and larger files, more workers or a larger heap"
              .formatted(
                  context.config().workerId(),
                  ColumnBudget.MAX_COLUMN_COUNT / chargedCount,
                  columnCount,
                  ColumnBudget.HEAP_BYTES_PER_COLUMN >> 10));
    }
  }

  /** Unpins {@code entry} and returns false if it is too late for another shard. */
  private boolean tryAddEncoder(PrepareShard request, StagingArea.Entry entry) {
    // Only files are found by their content.
    String lookupKey =
        context.config().persistCache()
            ? ShardContent.computeLookupKey(
                ShardContent.computeSchemaKey(request.schema()),
                request.shard().getFileAt(request.path()),
                request.shard().sizeBytes())
            : "";
    ShardEncoder encoder =
        new ShardEncoder(this, request.shardIndex(), lookupKey, entry.getShard());
    synchronized (this) {
      if (!closed && !stepsStarted) {
        PinnedShard shard = new PinnedShard(entry, encoder, new BitSet());
        Arrays.stream(request.columnIndexes()).forEach(shard.pendingColumns::set);
        PinnedShard earlier = pinnedShards.put(request.shardIndex(), shard);
        if (earlier != null) {
          // This request may be a delayed copy from an earlier plan.
          shard.pendingColumns.or(earlier.pendingColumns);
          caches.staging().unpin(earlier.entry, false);
        }
        var _ = caches.staging().trimColumns(entry, shard.pendingColumns);
        return true;
      }
    }
    caches.staging().unpin(entry, false);
    return false;
  }

  /**
   * Runs a step on a shard's encoder. A repeated request waits for the first and shares its result.
   */
  StepResult runStep(
      int shardIndex, int stepIndex, Function<ShardEncoder, List<EncodedColumn>> step) {
    CompletableFuture<StepResult> result = new CompletableFuture<>();
    CompletableFuture<StepResult> earlier = registerStep(shardIndex, stepIndex, result);
    if (earlier != null) {
      return Futures.await(earlier.copy());
    }
    try {
      List<EncodedColumn> stored = step.apply(getEncoder(shardIndex));
      releaseStoredColumns(shardIndex, stored);
      result.complete(new StepResult(stored));
    } catch (RuntimeException | Error e) {
      KeymineException failure =
          KeymineException.from(e).attributeToPeer(context.config().workerId());
      if (failure.getCode() == ErrorCode.UNAVAILABLE) {
        result.completeExceptionally(failure);
        throw failure;
      }
      result.completeExceptionally(
          new KeymineException(
              ErrorCode.STATE_LOST,
              "Step " + stepIndex + " failed: " + KeymineException.describeCause(e),
              e));
      throw e;
    }
    return result.join();
  }

  /** Returns the result of an earlier request for the step, or else records {@code result}. */
  private synchronized @Nullable CompletableFuture<StepResult> registerStep(
      int shardIndex, int stepIndex, CompletableFuture<StepResult> result) {
    checkActive();
    stepsStarted = true;
    if (stepIndex >= 0 && stepIndex < finishedStepCount) {
      // A delayed copy of a request, whose reply nobody waits for.
      throw createLostFailure();
    }
    return steps.computeIfAbsent(stepIndex, _ -> new HashMap<>()).putIfAbsent(shardIndex, result);
  }

  /** Frees the results of the steps from 0 to {@code stepCount}, exclusive. */
  synchronized void discardStepResults(int stepCount) {
    finishedStepCount = Math.max(finishedStepCount, stepCount);
    steps.subMap(0, finishedStepCount).clear();
  }

  private synchronized ShardEncoder getEncoder(int shardIndex) {
    PinnedShard shard = pinnedShards.get(shardIndex);
    if (shard == null) {
      throw createLostFailure();
    }
    return shard.encoder;
  }

  /**
   * Frees the staged form of {@code stored} if the heap is short, and the shard with its last
   * column.
   */
  private synchronized void releaseStoredColumns(int shardIndex, List<EncodedColumn> stored) {
    PinnedShard shard = pinnedShards.get(shardIndex);
    if (shard == null) {
      return;
    }
    stored.forEach(column -> shard.pendingColumns.clear(column.getVersion().columnIndex()));
    if (caches.staging().trimColumns(shard.entry, shard.pendingColumns)
        && shard.pendingColumns.isEmpty()) {
      pinnedShards.remove(shardIndex);
      shard.encoder.release();
      caches.staging().unpin(shard.entry, true);
    }
  }

  void checkActive() {
    if (closed || reusedVersions == null) {
      throw createLostFailure();
    }
  }

  private KeymineException createLostFailure() {
    return new KeymineException(
        ErrorCode.STATE_LOST,
        "Worker %s has released its state of %s"
            .formatted(context.config().workerId(), run.tag().jobId()));
  }

  /** Releases all but the stored columns and, unless {@code dropStaged}, the staged shards. */
  synchronized void close(boolean dropStaged) {
    closed = true;
    pinnedShards.values().forEach(shard -> shard.encoder.release());
    owner.close();
    for (PinnedShard shard : pinnedShards.values()) {
      if (dropStaged) {
        caches.staging().unpin(shard.entry, true);
      } else {
        caches.staging().unpinForNextRun(shard.entry, run.snapshotId());
      }
    }
    pinnedShards.clear();
    caches.staging().releaseColumns(run.tag());
  }

  @Override
  public void release() {
    if (!closed) {
      Thread.startVirtualThread(() -> close(false));
    }
  }
}
