package dev.keymine.engine.encoding;

import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.EncodingProtocol.CachedEncoding;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** The committed encoded shards of a worker. Those in files are found again after a restart. */
final class EncodedShardCache implements AutoCloseable {
  /** A shard used more recently than this belongs to a running job, and is not evicted. */
  private static final long ACTIVE_NANOS = Duration.ofMinutes(1).toNanos();

  // Guarded by this.
  private final Map<String, StoredShard> shardsByName = new HashMap<>();

  static String getFileName(String encodingId, int shardIndex) {
    return encodingId + "-" + shardIndex + ".codes";
  }

  /** Loads the valid files of an earlier process, and deletes the others. */
  void recoverShards(CacheDirectory directory, BlockCache blockCache) {
    for (Path path : directory.recoverFiles()) {
      CacheFile file = CacheFile.openExisting(directory, path);
      try {
        ShardMetadata metadata = ShardMetadata.readFrom(file);
        file.releaseHandle();
        BlockStore store = blockCache.openPersistentStore(file);
        store.markIdle(
            ACTIVE_NANOS
                + Math.max(0, System.currentTimeMillis() - path.toFile().lastModified())
                    * 1_000_000);
        add(metadata, store);
      } catch (KeymineException e) {
        file.delete();
      }
    }
  }

  /** Takes ownership of {@code store}, whose file, if persistent, ends with {@code metadata}. */
  synchronized void commitShard(ShardMetadata metadata, BlockStore store) {
    String name = getFileName(metadata.encodingId(), metadata.shardIndex());
    if (shardsByName.containsKey(name)) {
      store.delete();
      return;
    }
    if (store.isPersistent()) {
      store.getFile().publishFile(name);
    }
    store.markUsed();
    add(metadata, store);
  }

  private synchronized void add(ShardMetadata metadata, BlockStore store) {
    shardsByName.put(
        getFileName(metadata.encodingId(), metadata.shardIndex()),
        new StoredShard(
            metadata, store, failed -> removeIf(shard -> shard.store().equals(failed.store()))));
  }

  synchronized boolean contains(String encodingId, int shardIndex) {
    return shardsByName.containsKey(getFileName(encodingId, shardIndex));
  }

  synchronized StoredShard get(String encodingId, int shardIndex) {
    StoredShard shard = shardsByName.get(getFileName(encodingId, shardIndex));
    if (shard == null) {
      throw new KeymineException(
          ErrorCode.STATE_LOST,
          "This worker has no shardIndex=%d of encodingId=%s".formatted(shardIndex, encodingId));
    }
    shard.store().markUsed();
    return shard;
  }

  synchronized List<CachedEncoding> listEncodings(String snapshotId) {
    Map<String, CachedEncoding> encodings = new HashMap<>();
    for (StoredShard shard : shardsByName.values()) {
      ShardMetadata metadata = shard.metadata();
      if (metadata.snapshotId().equals(snapshotId)) {
        encodings
            .computeIfAbsent(
                metadata.encodingId(),
                id -> new CachedEncoding(id, metadata.columns(), new ArrayList<>()))
            .shardIndexes()
            .add(metadata.shardIndex());
      }
    }
    return List.copyOf(encodings.values());
  }

  void dropSnapshot(String snapshotId) {
    removeIf(shard -> shard.metadata().snapshotId().equals(snapshotId));
  }

  /** Makes the shards of a snapshot that is being encoded again the first to be evicted. */
  synchronized void markSuperseded(String snapshotId) {
    for (StoredShard shard : shardsByName.values()) {
      if (shard.metadata().snapshotId().equals(snapshotId)) {
        shard.store().markIdle(Duration.ofDays(365).toNanos());
      }
    }
  }

  /**
   * Removes the least recently used shard that is not active, and returns whether there was one.
   */
  synchronized boolean evictOne() {
    StoredShard oldest = null;
    long maxIdleNanos = ACTIVE_NANOS;
    for (StoredShard shard : shardsByName.values()) {
      long idleNanos = shard.store().getIdleNanos();
      if (idleNanos >= maxIdleNanos) {
        oldest = shard;
        maxIdleNanos = idleNanos;
      }
    }
    if (oldest != null) {
      oldest.onFailure().accept(oldest);
    }
    return oldest != null;
  }

  /** Releases the memory and the descriptors of the idle shards that are in files. */
  synchronized void expireIdle() {
    for (StoredShard shard : shardsByName.values()) {
      BlockStore store = shard.store();
      if (store.isPersistent() && store.getIdleNanos() > ACTIVE_NANOS) {
        store.evictBlocks(Long.MAX_VALUE);
        store.getFile().releaseHandle();
      }
    }
  }

  @Override
  public synchronized void close() {
    shardsByName.values().forEach(shard -> shard.store().close());
    shardsByName.clear();
  }

  private synchronized void removeIf(Predicate<StoredShard> filter) {
    for (Iterator<StoredShard> shards = shardsByName.values().iterator(); shards.hasNext(); ) {
      StoredShard shard = shards.next();
      if (filter.test(shard)) {
        shards.remove();
        shard.store().delete();
      }
    }
  }
}
