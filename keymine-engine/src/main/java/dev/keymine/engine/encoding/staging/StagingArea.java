package dev.keymine.engine.encoding.staging;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.BufferLimiter;
import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.common.Memory;
import dev.keymine.engine.cluster.FailureClassifier;
import dev.keymine.engine.cluster.MemoryBudget;
import dev.keymine.engine.cluster.MemoryBudget.Use;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.PrepareShard;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReservationStatus;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.ReserveColumns;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.store.BlockCache;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.store.EncodedShardCache;
import dev.keymine.engine.encoding.values.ValueHasher;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.MemoryAccount;
import dev.keymine.engine.runtime.WorkerContext;
import dev.keymine.storage.ShardChecksums;
import dev.keymine.storage.Storage;
import dev.keymine.storage.file.Checksum;
import dev.keymine.storage.spi.Shard;
import dev.keymine.storage.spi.ShardFile;
import dev.keymine.storage.spi.ShardReader;
import dev.keymine.storage.spi.SplitSizing;
import dev.keymine.storage.spi.TableSchema;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The staged shards of a worker, from the scan of a file until its encoding is complete. */
public final class StagingArea implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final int MIN_SPLIT_BYTES = 64 << 10;
  private static final int MAX_CSV_SPLIT_BYTES = 4 << 20;
  private static final int MAX_PARQUET_SPLIT_BYTES = 16 << 20;
  private static final int MAX_BUFFER_BYTES = 1 << 30;
  private static final int RECENT_ENTRY_COUNT = 16;

  /** An eviction passes over all encoded files, so it frees at least this fraction of a limit. */
  private static final int EVICTION_DIVISOR = 64;

  /**
   * A run that leaves less than this fraction of the heap limit to others does not wait for them.
   */
  private static final int HEADROOM_DIVISOR = 16;

  private final WorkerContext context;
  private final BlockCache blockCache;
  private final EncodedShardCache encodedShards;
  private final ReaderFactory readerFactory;
  private final SplitScheduler splitScheduler;
  private final LargeRowLimiter largeRows;
  private final BufferLimiter largeTasks;
  private final AtomicInteger activeScanCount = new AtomicInteger();
  private final ScanLimiter scanLimiter = new ScanLimiter();
  private final SnapshotScans snapshotScans;
  private final TableMemory tableMemory;
  private final ColumnBudget columnBudget;

  @GuardedBy("itself")
  private final ColumnClaims claims = new ColumnClaims();

  // The same lock guards the mutable fields of Entry.
  @GuardedBy("this")
  private final SequencedSet<Entry> entries = new LinkedHashSet<>();

  /** The newest entry by the id of its file. Older ones are obsolete. */
  @GuardedBy("this")
  private final Map<String, Entry> newestEntries = new HashMap<>();

  /** Counts what the tables of all shards have reserved. */
  private record TableMemory(Memory pool, AtomicLong reservedBytes) implements Memory {
    @Override
    public void reserve(long bytes) {
      pool.reserve(bytes);
      reservedBytes.addAndGet(bytes);
    }

    @Override
    public void release(long bytes) {
      pool.release(bytes);
      reservedBytes.addAndGet(-bytes);
    }

    @Override
    public long getCapacityBytes() {
      return pool.getCapacityBytes();
    }
  }

  /** Opens a shard file. */
  public interface ReaderFactory {
    ShardReader open(Storage storage, ShardFile file, TableSchema schema, SplitSizing sizing);
  }

  /** A staged shard. It is not evicted while it is pinned. */
  public static final class Entry {
    private final ShardFile file;
    private final TableSchema schema;
    private final StagedShard shard;
    private int pinCount = 1;
    private boolean obsolete;

    /** The snapshot whose run used this entry last, and failed. */
    private @Nullable String snapshotId;

    private Entry(ShardFile file, TableSchema schema, StagedShard shard) {
      this.file = file;
      this.schema = schema;
      this.shard = shard;
    }

    public StagedShard getShard() {
      return shard;
    }
  }

  public StagingArea(
      WorkerContext context,
      BlockCache blockCache,
      EncodedShardCache encodedShards,
      ReaderFactory readerFactory) {
    this.encodedShards = encodedShards;
    this.context = context;
    this.blockCache = blockCache;
    this.readerFactory = readerFactory;
    snapshotScans = new SnapshotScans(context.disk());
    tableMemory = new TableMemory(context.memory(), new AtomicLong());
    columnBudget = new ColumnBudget(context.memory());
    splitScheduler = new SplitScheduler(context.memory(), context.config().threadCount());
    MemoryBudget budget = MemoryBudget.of(context.memory());
    largeRows = new LargeRowLimiter(budget);
    largeTasks = new BufferLimiter(context.memory(), budget.getBytes(Use.LARGE_ROWS));
  }

  /** Admits the tasks of all runs that copy large values. */
  public BufferLimiter getLargeTaskLimiter() {
    return largeTasks;
  }

  public ScanShard.Result scanShard(ScanShard request) {
    int[] columnIndexes = IntStream.range(0, request.schema().columns().size()).toArray();
    displaceBlocks();
    JobTag tag = request.tag();
    Storage storage = context.getStorage().withScope(request.scope());
    Entry entry =
        scanLimiter.runScan(
            tag,
            () -> scanFile(tag, storage, request.file(), request.schema(), columnIndexes, true));
    // The first job parses the file again if the pinned shards leave no room for it.
    unpin(entry, /* obsolete= */ !evictForColumnBudget() || !evictForHeapLimit());
    return entry.shard.file();
  }

  /** Replaces a run's reservation. Evicts idle encoded columns to make room for it. */
  public ReservationStatus tryReserveColumns(ReserveColumns request) {
    synchronized (claims) {
      claims.removeReservation(request.tag().jobId());
      if (request.columnCount() == 0) {
        return ReservationStatus.RESERVED;
      }
      ReservationStatus status =
          claims.conflictsWithClaim(request)
              ? ReservationStatus.BLOCKED_BY_RUNS
              : evictForReservation(request.columnCount(), claims.countReservedColumns());
      if (status == ReservationStatus.RESERVED) {
        claims.addReservation(request);
      } else {
        claims.addClaim(request);
      }
      return status;
    }
  }

  private ReservationStatus evictForReservation(int columnCount, long otherCount) {
    long totalCount = otherCount + columnCount;
    if (totalCount > ColumnBudget.MAX_COLUMN_COUNT) {
      return ReservationStatus.BLOCKED_BY_RUNS;
    }
    while (true) {
      long encodedCount = encodedShards.getColumnCount();
      if (!ColumnBudget.exceedsLimit(totalCount, encodedCount)) {
        return ReservationStatus.RESERVED;
      }
      if (!evictEncodedColumns()) {
        return ColumnBudget.exceedsLimit(columnCount, encodedCount)
            ? ReservationStatus.BLOCKED_BY_ENCODED_COLUMNS
            : ReservationStatus.BLOCKED_BY_RUNS;
      }
    }
  }

  /** Ends a run's reservation and claim. */
  public void releaseColumns(JobTag tag) {
    synchronized (claims) {
      claims.removeRun(tag.jobId());
    }
  }

  /**
   * Pins the staged columns of a shard, parsing the file if needed. Throws {@code
   * SHARD_UNAVAILABLE} if the file is missing or is not the one in the manifest, and {@code
   * MEMORY_EXHAUSTED} if the shards in use exceed the {@link ColumnBudget}.
   *
   * @param estimateRunBytes as for {@link #enforceHeapLimit}
   */
  public Entry pin(PrepareShard request, LongSupplier estimateRunBytes) {
    Shard shard = request.shard();
    ShardFile file = shard.getFileAt(request.path());
    String path = file.formatId();
    TableSchema schema = request.schema();
    ScanShard.Result expected =
        new ScanShard.Result(shard.sizeBytes(), shard.checksum(), shard.rowCount());
    synchronized (this) {
      Entry entry = newestEntries.get(path);
      if (entry != null
          && !entry.obsolete
          && !entry.shard.store().isDamaged()
          && entry.file.computeContentId().equals(file.computeContentId())
          && Arrays.stream(request.columnIndexes()).allMatch(entry.shard.columns()::containsKey)
          && isSameFile(entry.shard.file(), expected)
          && entry.schema.columns().equals(schema.columns())
          && Objects.equals(entry.schema.csvDialect(), schema.csvDialect())) {
        entry.pinCount++;
        return entry;
      }
    }
    enforceHeapLimit(estimateRunBytes);
    Entry entry;
    try {
      JobTag tag = request.tag();
      entry =
          scanLimiter.runScan(
              tag,
              () ->
                  scanFile(
                      tag, context.getStorage(), file, schema, request.columnIndexes(), false));
    } catch (KeymineException e) {
      if (e.getCode() == ErrorCode.INVALID_INPUT) {
        ShardChecksums.checkNotOutdated(context.getStorage(), file, schema, shard.checksum());
      }
      throw FailureClassifier.isChangedFile(e)
          ? new KeymineException(
              ErrorCode.SHARD_UNAVAILABLE,
              path + " has changed: " + KeymineException.describeCause(e),
              e)
          : e;
    }
    if (!isSameFile(entry.shard.file(), expected)) {
      unpin(entry, true);
      throw new KeymineException(
          ErrorCode.SHARD_UNAVAILABLE,
          "%s has changed: found %s, expected %s".formatted(path, entry.shard.file(), expected));
    }
    if (!evictForColumnBudget()) {
      unpin(entry, true);
      throw ColumnBudget.createFailure(context.config().workerId(), ColumnBudget.MAX_COLUMN_COUNT);
    }
    return entry;
  }

  /**
   * Evicts idle files and unpinned shards until the columns are within their budget, or returns
   * false.
   */
  private boolean evictForColumnBudget() {
    while (columnBudget.isExceeded(encodedShards.getColumnCount())) {
      boolean evicted =
          encodedShards.getColumnCount() > ColumnBudget.MAX_COLUMN_COUNT && evictEncodedColumns();
      if (!evicted && !evictOne()) {
        return false;
      }
    }
    return true;
  }

  /**
   * Makes room for a staged shard or an encoded file. Throws {@code MEMORY_EXHAUSTED} if those in
   * use exceed {@link ColumnBudget#MAX_OBJECT_BYTES}, or {@code LIMIT_EXCEEDED} if nearly all of
   * them belong to the calling run.
   *
   * @param estimateRunBytes returns the heap of that run's staged shards and encoded files
   */
  public void enforceHeapLimit(LongSupplier estimateRunBytes) {
    if (!evictForHeapLimit()) {
      long maxBytes = ColumnBudget.MAX_OBJECT_BYTES;
      long runBytes = estimateRunBytes.getAsLong();
      throw new KeymineException(
          runBytes > maxBytes - maxBytes / HEADROOM_DIVISOR
              ? ErrorCode.LIMIT_EXCEEDED
              : ErrorCode.MEMORY_EXHAUSTED,
          "The staged and encoded shards in use on %s exceed the limit of %d heap bytes, of which this snapshot takes %d; use fewer and larger files, more workers or a larger heap"
              .formatted(context.config().workerId(), maxBytes, runBytes));
    }
    displaceBlocks();
  }

  /**
   * Evicts unused objects for the links of a new snapshot. Throws {@code MEMORY_EXHAUSTED} only
   * well above the limit, which earlier links can exceed but runs cannot.
   */
  public void admitLinks() {
    long maxBytes = ColumnBudget.MAX_OBJECT_BYTES;
    if (!evictForHeapLimit()
        && encodedShards.estimateHeapBytes() > maxBytes + maxBytes / HEADROOM_DIVISOR) {
      throw new KeymineException(
          ErrorCode.MEMORY_EXHAUSTED,
          "The encoded shards in use on %s exceed the limit of %d heap bytes"
              .formatted(context.config().workerId(), maxBytes));
    }
  }

  private boolean evictForHeapLimit() {
    return evictObjects(ColumnBudget.MAX_OBJECT_BYTES);
  }

  /**
   * Evicts unpinned shards and then idle files, and returns whether at most {@code maxBytes}
   * remain.
   */
  private boolean evictObjects(long maxBytes) {
    while (estimateHeapBytes() > maxBytes) {
      if (!evictOne()) {
        encodedShards.reclaimHeap(
            estimateHeapBytes() - maxBytes + ColumnBudget.MAX_OBJECT_BYTES / EVICTION_DIVISOR);
        updateUnreservedBytes();
        return estimateHeapBytes() <= maxBytes;
      }
    }
    updateUnreservedBytes();
    return true;
  }

  /**
   * Releases the columns of a pinned {@code entry} other than {@code retainedColumns}, and returns
   * true. Does nothing if another run uses the entry, or below half of the heap limit, since the
   * columns save a scan after a fault.
   */
  public boolean trimColumns(Entry entry, BitSet retainedColumns) {
    if (estimateHeapBytes() <= ColumnBudget.MAX_OBJECT_BYTES / 2) {
      return false;
    }
    Map<Integer, StagedColumn> columns = entry.shard.columns();
    List<StagedColumn> released = new ArrayList<>();
    synchronized (this) {
      if (entry.pinCount > 1) {
        return false;
      }
      columns.forEach((columnIndex, column) -> {
        if (!retainedColumns.get(columnIndex)) {
          released.add(column);
        }
      });
      columns.keySet().removeIf(columnIndex -> !retainedColumns.get(columnIndex));
    }
    columnBudget.changeCount(-released.size());
    entry
        .shard
        .tableMemory()
        .release(released.stream().mapToLong(StagedColumn::countTableBytes).sum());
    return true;
  }

  private boolean evictEncodedColumns() {
    return encodedShards.evictColumns(ColumnBudget.MAX_COLUMN_COUNT / EVICTION_DIVISOR);
  }

  private void displaceBlocks() {
    updateUnreservedBytes();
    blockCache.evictExcessBlocks();
  }

  /** Tells the pool the current heap of the objects that it has not reserved. */
  public void updateUnreservedBytes() {
    context
        .memory()
        .setUnreservedBytes(
            Math.max(0, estimateObjectBytes() - columnBudget.getReservedBytes()),
            columnBudget.computeMaxTotalBytes());
  }

  private long estimateHeapBytes() {
    return estimateObjectBytes() + tableMemory.reservedBytes().get();
  }

  private long estimateObjectBytes() {
    return columnBudget.estimateHeapBytes(countShards()) + encodedShards.estimateHeapBytes();
  }

  private synchronized int countShards() {
    return entries.size();
  }

  /** Returns an equal schema of a recent entry, since each request has its own copy. */
  private synchronized TableSchema internSchema(TableSchema schema) {
    return entries.reversed().stream()
        .limit(RECENT_ENTRY_COUNT)
        .map(entry -> entry.schema)
        .filter(other -> Objects.equals(other, schema))
        .findFirst()
        .orElse(schema);
  }

  private void releaseShard(Entry entry) {
    columnBudget.changeCount(-entry.shard.columns().size());
    entry.shard.release();
    updateUnreservedBytes();
  }

  private static boolean isSameFile(ScanShard.Result actual, ScanShard.Result stored) {
    return actual.sizeBytes() == stored.sizeBytes()
        && actual.rowCount() == stored.rowCount()
        && Checksum.matchesStored(actual.checksum(), stored.checksum());
  }

  /** Ends one use of {@code entry}. An {@code obsolete} entry is released after its last use. */
  public void unpin(Entry entry, boolean obsolete) {
    synchronized (this) {
      entry.pinCount--;
      entry.obsolete |= obsolete;
      entry.shard.store().markUsed();
    }
    releaseIfObsolete(entry);
  }

  /** Ends the use of {@code entry} by a failed run, and keeps it for the snapshot's next run. */
  public void unpinForNextRun(Entry entry, String snapshotId) {
    synchronized (this) {
      entry.snapshotId = snapshotId;
    }
    unpin(entry, false);
  }

  public synchronized boolean hasShardsForNextRun(String snapshotId) {
    return entries.stream().anyMatch(entry -> snapshotId.equals(entry.snapshotId));
  }

  public void discardSnapshot(String snapshotId) {
    releaseUnpinned(entry -> snapshotId.equals(entry.snapshotId), Integer.MAX_VALUE);
  }

  /** Releases the staged form of a file whose encoded form has arrived from a replica. */
  public void discardShard(String checksum) {
    releaseUnpinned(entry -> entry.shard.file().checksum().equals(checksum), Integer.MAX_VALUE);
  }

  /** Releases the oldest unpinned shard, and returns whether there was one. */
  public boolean evictOne() {
    return releaseUnpinned(_ -> true, 1);
  }

  /**
   * Releases unpinned shards, and then a part of the column budget, until the pool has {@code
   * bytes} more free.
   */
  public void reclaimMemory(long bytes) {
    long targetBytes = context.memory().getReservedBytes() - bytes;
    boolean evicted = true;
    while (evicted && context.memory().getReservedBytes() > targetBytes) {
      evicted = evictOne();
    }
    columnBudget.reclaimMemory(context.memory().getReservedBytes() - targetBytes);
    updateUnreservedBytes();
  }

  /** Evicts unused objects until the pool withholds {@code bytes} less for them, or nothing. */
  public void reclaimWithheldMemory(long bytes) {
    long withheldBytes = Math.min(bytes, context.memory().countWithheldBytes());
    if (withheldBytes > 0) {
      var _ = evictObjects(estimateHeapBytes() - withheldBytes);
    }
  }

  public void expireIdle() {
    releaseUnpinned(
        entry -> entry.shard.store().getIdleNanos() > IDLE_TIMEOUT.toNanos(), Integer.MAX_VALUE);
  }

  @Override
  public void close() {
    releaseUnpinned(_ -> true, Integer.MAX_VALUE);
  }

  private void releaseIfObsolete(Entry entry) {
    synchronized (this) {
      if (!entry.obsolete || entry.pinCount > 0 || !entries.remove(entry)) {
        return;
      }
      newestEntries.remove(entry.file.formatId(), entry);
    }
    releaseShard(entry);
  }

  private boolean releaseUnpinned(Predicate<Entry> filter, int maxCount) {
    List<Entry> released;
    synchronized (this) {
      released =
          entries.stream()
              .filter(entry -> entry.pinCount == 0 && filter.test(entry))
              .limit(maxCount)
              .toList();
      for (Entry entry : released) {
        entries.remove(entry);
        newestEntries.remove(entry.file.formatId(), entry);
      }
    }
    released.forEach(this::releaseShard);
    return !released.isEmpty();
  }

  private Entry scanFile(
      JobTag tag,
      Storage storage,
      ShardFile file,
      TableSchema schema,
      int[] columnIndexes,
      boolean isNewSnapshot) {
    Compute compute = context.getCompute(tag);
    long tableBudgetBytes = MemoryBudget.of(context.memory()).getBytes(Use.STAGING_TABLES);
    BlockStore store = blockCache.createScratchStore();
    MemoryAccount tableAccount = new MemoryAccount(tableMemory);
    LargeRowLimiter.FilePermit permit = largeRows.createPermit();
    SplitSizing sizing =
        chooseSplitSizing(schema, activeScanCount.incrementAndGet(), permit::acquireOnce);
    Entry entry;
    try (permit;
        ShardReader reader = readerFactory.open(storage, file, schema, sizing)) {
      ShardStager stager =
          new ShardStager(
              schema,
              columnIndexes,
              ValueHasher.withBits(context.config().hashBits()),
              store,
              tableAccount,
              tableBudgetBytes,
              () -> tableMemory.reservedBytes().get() > tableBudgetBytes);
      Supplier<StagedShard> scan =
          () -> stager.stageShard(reader, compute, tag.getAccountName(), splitScheduler);
      StagedShard shard =
          isNewSnapshot ? snapshotScans.runScan(tag, store.getFile(), scan) : scan.get();
      entry = new Entry(file, internSchema(schema), shard);
    } catch (RuntimeException | Error e) {
      store.delete();
      tableAccount.close();
      throw e;
    } finally {
      activeScanCount.decrementAndGet();
    }
    columnBudget.changeCount(entry.shard.columns().size());
    Entry older;
    synchronized (this) {
      entries.add(entry);
      older = newestEntries.put(file.formatId(), entry);
      if (older != null) {
        older.obsolete = true;
      }
    }
    if (older != null) {
      releaseIfObsolete(older);
    }
    return entry;
  }

  /** Each open reader keeps a buffer for every split that it has had in flight. */
  private SplitSizing chooseSplitSizing(
      TableSchema schema, int scanCount, Runnable admitLargeRows) {
    int threadCount = context.config().threadCount();
    long bytes = MemoryBudget.of(context.memory()).getBytes(Use.SCAN_BUFFERS) / scanCount;
    return new SplitSizing(
        threadCount,
        Math.clamp(
            bytes / (threadCount + 1),
            MIN_SPLIT_BYTES,
            schema.format() == TableSchema.Format.CSV
                ? MAX_CSV_SPLIT_BYTES
                : MAX_PARQUET_SPLIT_BYTES),
        Math.clamp(bytes, 0, MAX_BUFFER_BYTES),
        admitLargeRows);
  }
}
