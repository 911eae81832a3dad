package dev.keymine.engine.encoding;

import dev.keymine.common.Compute;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.worker.WorkerContext;
import dev.keymine.storage.Shard;
import dev.keymine.storage.ShardReader;
import dev.keymine.storage.SplitSizing;
import dev.keymine.storage.TableSchema;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;

/** The staged shards of a worker, from the scan of a file until an encoding of it is committed. */
final class StagingArea implements AutoCloseable {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);
  private static final int MIN_SPLIT_BYTES = 64 << 10;
  private static final int MAX_SPLIT_BYTES = 4 << 20;

  private final WorkerContext context;
  private final BlockCache blockCache;
  private final ReaderFactory readerFactory;
  private final Semaphore splitPermits;
  private final AtomicInteger activeScanCount = new AtomicInteger();
  private final Set<MemoryAccount> tableAccounts = ConcurrentHashMap.newKeySet();

  // Guarded by this, as are the mutable fields of Entry.
  private final List<Entry> entries = new ArrayList<>();

  /** Opens a shard file. */
  interface ReaderFactory {
    ShardReader open(Path file, TableSchema schema, SplitSizing sizing);
  }

  /** A staged shard. It is not evicted while it is pinned. */
  static final class Entry {
    private final String path;
    private final TableSchema schema;
    private final StagedShard shard;
    private int pinCount = 1;
    private boolean obsolete;

    private Entry(String path, TableSchema schema, StagedShard shard) {
      this.path = path;
      this.schema = schema;
      this.shard = shard;
    }

    StagedShard getShard() {
      return shard;
    }
  }

  StagingArea(WorkerContext context, BlockCache blockCache, ReaderFactory readerFactory) {
    this.context = context;
    this.blockCache = blockCache;
    this.readerFactory = readerFactory;
    splitPermits = new Semaphore(context.config().threadCount() + 1, true);
  }

  ScanShard.Result scanShard(ScanShard request) {
    Entry entry = stageFile(request.tag(), request.path(), request.schema());
    unpin(entry, false);
    return entry.shard.file();
  }

  /**
   * Pins the staged form of {@code shard}, parsing the file if needed. Throws {@code
   * SHARD_UNAVAILABLE} if the file is missing or is not the one in the manifest.
   */
  Entry pin(JobTag tag, Shard shard, String path, TableSchema schema) {
    ScanShard.Result expected =
        new ScanShard.Result(shard.sizeBytes(), shard.checksum(), shard.rowCount());
    synchronized (this) {
      for (Entry entry : entries) {
        if (!entry.obsolete
            && !entry.shard.store().isDamaged()
            && entry.path.equals(path)
            && isSameFile(entry.shard.file(), expected)
            && entry.schema.columns().equals(schema.columns())
            && Objects.equals(entry.schema.csvDialect(), schema.csvDialect())) {
          entry.pinCount++;
          return entry;
        }
      }
    }
    Entry entry;
    try {
      entry = stageFile(tag, path, schema);
    } catch (KeymineException e) {
      throw switch (e.getCode()) {
        case INVALID_INPUT, LIMIT_EXCEEDED, NOT_FOUND, PERMISSION_DENIED ->
            new KeymineException(ErrorCode.SHARD_UNAVAILABLE, path + " has changed: " + e, e);
        default -> e;
      };
    }
    if (!isSameFile(entry.shard.file(), expected)) {
      unpin(entry, true);
      throw new KeymineException(
          ErrorCode.SHARD_UNAVAILABLE,
          "%s has changed: found %s, expected %s".formatted(path, entry.shard.file(), expected));
    }
    return entry;
  }

  private static boolean isSameFile(ScanShard.Result left, ScanShard.Result right) {
    return left.sizeBytes() == right.sizeBytes()
        && left.rowCount() == right.rowCount()
        && left.checksum().equals(right.checksum());
  }

  /** Ends one use of {@code entry}. An {@code obsolete} entry is released after its last use. */
  void unpin(Entry entry, boolean obsolete) {
    synchronized (this) {
      entry.pinCount--;
      entry.obsolete |= obsolete;
      entry.shard.store().markUsed();
    }
    releaseUnpinned(other -> other.obsolete, Integer.MAX_VALUE);
  }

  /** Releases the staged form of a file whose encoded form has arrived from a replica. */
  void discardShard(String checksum) {
    releaseUnpinned(entry -> entry.shard.file().checksum().equals(checksum), Integer.MAX_VALUE);
  }

  /** Releases the oldest unpinned shard, and returns whether there was one. */
  boolean evictOne() {
    return releaseUnpinned(_ -> true, 1);
  }

  /** Releases unpinned shards until the pool has {@code bytes} more free. */
  void reclaimMemory(long bytes) {
    long targetBytes = context.memory().getReservedBytes() - bytes;
    boolean evicted = true;
    while (evicted && context.memory().getReservedBytes() > targetBytes) {
      evicted = evictOne();
    }
  }

  void expireIdle() {
    releaseUnpinned(
        entry -> entry.shard.store().getIdleNanos() > IDLE_TIMEOUT.toNanos(), Integer.MAX_VALUE);
  }

  @Override
  public void close() {
    releaseUnpinned(_ -> true, Integer.MAX_VALUE);
  }

  private boolean releaseUnpinned(Predicate<Entry> filter, int maxCount) {
    List<Entry> released = new ArrayList<>();
    synchronized (this) {
      for (Entry entry : entries) {
        if (entry.pinCount == 0 && released.size() < maxCount && filter.test(entry)) {
          released.add(entry);
        }
      }
      entries.removeAll(released);
    }
    for (Entry entry : released) {
      entry.shard.release();
      tableAccounts.remove(entry.shard.tableMemory());
    }
    return !released.isEmpty();
  }

  private Entry stageFile(JobTag tag, String path, TableSchema schema) {
    Compute compute = context.getCompute(tag);
    long tableBudgetBytes = context.memory().getCapacityBytes() / 8;
    BlockStore store = blockCache.createScratchStore();
    MemoryAccount tableMemory = new MemoryAccount(context.memory());
    tableAccounts.add(tableMemory);
    SplitSizing sizing = chooseSplitSizing(activeScanCount.incrementAndGet());
    Entry entry;
    try (ShardReader reader =
        readerFactory.open(context.dataRoot().resolveFile(path), schema, sizing)) {
      ShardStager stager =
          new ShardStager(
              schema,
              ValueHasher.withBits(context.config().hashBits()),
              store,
              tableMemory,
              tableBudgetBytes,
              () -> countTableBytes() > tableBudgetBytes);
      entry = new Entry(path, schema, stager.stageShard(reader, compute, splitPermits));
    } catch (RuntimeException | Error e) {
      store.delete();
      tableMemory.close();
      tableAccounts.remove(tableMemory);
      throw e;
    } finally {
      activeScanCount.decrementAndGet();
    }
    synchronized (this) {
      for (Entry older : entries) {
        older.obsolete |= older.path.equals(path);
      }
      entries.add(entry);
    }
    return entry;
  }

  /** Each open reader keeps a buffer for every split that it has had in flight. */
  private SplitSizing chooseSplitSizing(int scanCount) {
    int threadCount = context.config().threadCount();
    long bytes = context.memory().getCapacityBytes() / 16 / (threadCount + 1) / scanCount;
    return new SplitSizing(threadCount, Math.clamp(bytes, MIN_SPLIT_BYTES, MAX_SPLIT_BYTES));
  }

  private long countTableBytes() {
    long bytes = 0;
    for (MemoryAccount account : tableAccounts) {
      bytes += account.getReservedBytes();
    }
    return bytes;
  }
}
