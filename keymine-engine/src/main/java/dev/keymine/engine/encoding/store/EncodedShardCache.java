package dev.keymine.engine.encoding.store;

import com.google.errorprone.annotations.concurrent.GuardedBy;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodingId;
import dev.keymine.engine.encoding.protocol.EncodingProtocol.CachedColumn;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The encoded columns of a worker's shards. Those in files are found again after a restart. All
 * files of one shard have the same chunks.
 */
public final class EncodedShardCache implements AutoCloseable {
  /** A file used more recently than this belongs to a running job, and is not evicted. */
  private static final long ACTIVE_NANOS = Duration.ofMinutes(1).toNanos();

  private final BackgroundWriter writer = new BackgroundWriter();

  @GuardedBy("this")
  private final Map<String, Map<Integer, List<ColumnFile>>> filesBySnapshotAndShard =
      new HashMap<>();

  @GuardedBy("this")
  private boolean closed;

  /** Loads a file of an earlier process, or deletes it if it is invalid. */
  public synchronized void recoverFile(BlockStore store, long modifiedMillis) {
    try {
      ColumnFile file = ColumnFile.readFrom(store);
      store.getFile().releaseHandle();
      store.markIdle(
          ACTIVE_NANOS + Math.max(0, System.currentTimeMillis() - modifiedMillis) * 1_000_000);
      indexFile(file);
    } catch (KeymineException e) {
      store.delete();
    }
  }

  /**
   * Takes ownership of the store of a new {@code file}, and writes it to disk if it is persistent.
   */
  public void addFile(ColumnFile file) {
    BlockStore store = file.store();
    if (store.isPersistent()) {
      writer.submitWrite(
          store,
          () -> {
            file.completeFile();
            store.getFile().publishFile(ColumnFile.SUFFIX);
          });
    }
    store.markUsed();
    indexFile(file);
  }

  /** Takes ownership of the store of a complete {@code file} from another worker. */
  public void addCopy(ColumnFile file) {
    file.store().getFile().publishFile(ColumnFile.SUFFIX);
    indexFile(file);
  }

  /** Returns the complete file of {@code store}, or throws {@code STATE_LOST}. */
  public CacheFile awaitFile(BlockStore store) {
    writer.awaitWrite(store);
    if (!store.getFile().isPublished()) {
      throw new KeymineException(
          ErrorCode.STATE_LOST, "This worker has the encoded columns in memory only");
    }
    return store.getFile();
  }

  private synchronized void indexFile(ColumnFile file) {
    if (closed) {
      throw new KeymineException(ErrorCode.STATE_LOST, "The cache of encoded shards is closed");
    }
    for (ColumnFile other : listFiles(file.snapshotId(), file.shardIndex())) {
      if (!Arrays.equals(other.chunkRowCounts(), file.chunkRowCounts())) {
        removeFile(other);
      }
    }
    filesBySnapshotAndShard
        .computeIfAbsent(file.snapshotId(), _ -> new HashMap<>())
        .computeIfAbsent(file.shardIndex(), _ -> new ArrayList<>())
        .add(file);
  }

  /** Returns the chunks of a shard's files, or null if it has none. */
  public synchronized int @Nullable [] findChunkRowCounts(String snapshotId, int shardIndex) {
    List<ColumnFile> files = listFiles(snapshotId, shardIndex);
    return files.isEmpty() ? null : files.getFirst().chunkRowCounts();
  }

  /** Returns a shard whose columns are {@code versions}, or null if one of them is missing. */
  public synchronized @Nullable StoredShard findShard(
      String snapshotId, int shardIndex, List<ColumnVersion> versions) {
    Map<ColumnVersion, ColumnFile> filesByVersion = new HashMap<>();
    for (ColumnFile file : listFiles(snapshotId, shardIndex)) {
      file.columns().keySet().forEach(version -> filesByVersion.putIfAbsent(version, file));
    }
    List<ColumnFile> files = new ArrayList<>();
    List<StoredColumn> columns = new ArrayList<>();
    for (ColumnVersion version : versions) {
      ColumnFile file = filesByVersion.get(version);
      if (file == null) {
        return null;
      }
      file.store().markUsed();
      files.add(file);
      columns.add(Objects.requireNonNull(file.columns().get(version)));
    }
    return new StoredShard(
        files.getFirst().chunkRowCounts(), columns, failed -> removeDamaged(files, failed));
  }

  /** As {@link #findShard}, but throws {@code STATE_LOST} if a version is missing. */
  public StoredShard getShard(String snapshotId, int shardIndex, List<ColumnVersion> versions) {
    StoredShard shard = findShard(snapshotId, shardIndex, versions);
    if (shard == null) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "This worker has no shardIndex=%d of encodingId=%s"
              .formatted(shardIndex, new EncodingId(snapshotId, versions).format()));
    }
    return shard;
  }

  /**
   * Removes all {@code files} of a shard, unless the read failed because its store was evicted.
   * Otherwise each further damaged file would cost another scan of the shard.
   */
  private synchronized void removeDamaged(List<ColumnFile> files, BlockStore failed) {
    List<ColumnFile> cached =
        listFiles(files.getFirst().snapshotId(), files.getFirst().shardIndex());
    if (cached.stream().anyMatch(file -> file.store().equals(failed))) {
      cached.stream().filter(files::contains).toList().forEach(this::removeFile);
    }
  }

  public synchronized List<CachedColumn> listColumns(String snapshotId) {
    Map<ColumnVersion, CachedColumn> columns = new HashMap<>();
    for (ColumnFile file : listFiles(snapshotId)) {
      file.columns()
          .forEach((version, stored) -> {
            CachedColumn earlier =
                columns.getOrDefault(version, new CachedColumn(stored.column(), new ArrayList<>()));
            earlier.shardIndexes().add(file.shardIndex());
            columns.put(
                version,
                new CachedColumn(earlier.column().merge(stored.column()), earlier.shardIndexes()));
          });
    }
    return List.copyOf(columns.values());
  }

  public synchronized List<String> listSnapshotIds() {
    return List.copyOf(filesBySnapshotAndShard.keySet());
  }

  public synchronized void dropSnapshot(String snapshotId) {
    listFiles(snapshotId).forEach(this::removeFile);
  }

  /**
   * Protects the files that have a {@code needed} version from eviction for a minute. With {@code
   * supersedesOthers}, the snapshot's other files become the first to be evicted.
   */
  public synchronized void retainColumns(
      String snapshotId, Predicate<ColumnVersion> needed, boolean supersedesOthers) {
    for (ColumnFile file : listFiles(snapshotId)) {
      if (file.columns().keySet().stream().anyMatch(needed)) {
        file.store().markUsed();
      } else if (supersedesOthers) {
        file.store().markIdle(Duration.ofDays(365).toNanos());
      }
    }
  }

  /** Removes the least recently used file that is not active, and returns whether there was one. */
  public synchronized boolean evictOne() {
    ColumnFile oldest = null;
    long maxIdleNanos = ACTIVE_NANOS;
    for (ColumnFile file : listAllFiles()) {
      long idleNanos = file.store().getIdleNanos();
      if (idleNanos >= maxIdleNanos) {
        oldest = file;
        maxIdleNanos = idleNanos;
      }
    }
    if (oldest != null) {
      removeFile(oldest);
    }
    return oldest != null;
  }

  /** Releases the memory and the descriptors of the idle columns that are in files. */
  public synchronized void expireIdle() {
    for (ColumnFile file : listAllFiles()) {
      BlockStore store = file.store();
      if (store.isPersistent() && store.getIdleNanos() > ACTIVE_NANOS) {
        store.evictBlocks(Long.MAX_VALUE);
        store.getFile().releaseHandle();
      }
    }
  }

  @Override
  public void close() {
    writer.awaitAllWrites();
    synchronized (this) {
      closed = true;
      listAllFiles().forEach(file -> file.store().close());
      filesBySnapshotAndShard.clear();
    }
  }

  @GuardedBy("this")
  private List<ColumnFile> listAllFiles() {
    List<ColumnFile> files = new ArrayList<>();
    filesBySnapshotAndShard.keySet().forEach(snapshotId -> files.addAll(listFiles(snapshotId)));
    return files;
  }

  @GuardedBy("this")
  private List<ColumnFile> listFiles(String snapshotId) {
    List<ColumnFile> files = new ArrayList<>();
    filesBySnapshotAndShard.getOrDefault(snapshotId, Map.of()).values().forEach(files::addAll);
    return files;
  }

  @GuardedBy("this")
  private List<ColumnFile> listFiles(String snapshotId, int shardIndex) {
    return List.copyOf(
        filesBySnapshotAndShard
            .getOrDefault(snapshotId, Map.of())
            .getOrDefault(shardIndex, List.of()));
  }

  @GuardedBy("this")
  private void removeFile(ColumnFile file) {
    Map<Integer, List<ColumnFile>> filesByShard =
        Objects.requireNonNull(filesBySnapshotAndShard.get(file.snapshotId()));
    Objects.requireNonNull(filesByShard.get(file.shardIndex())).remove(file);
    filesByShard.remove(file.shardIndex(), List.of());
    filesBySnapshotAndShard.remove(file.snapshotId(), Map.of());
    file.store().delete();
  }
}
