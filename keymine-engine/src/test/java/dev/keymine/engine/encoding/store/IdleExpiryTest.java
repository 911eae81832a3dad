package dev.keymine.engine.encoding.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.ColumnHeader;
import dev.keymine.engine.encoding.ColumnVersion;
import dev.keymine.engine.encoding.EncodedColumn;
import dev.keymine.engine.encoding.Encoding;
import dev.keymine.engine.encoding.protocol.DonorFilter;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.TextEvidence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleExpiryTest {
  private static final ShardContent CONTENT =
      new ShardContent("key", new ScanShard.Result(1, "sum", 1, new TextEvidence(false, false)));
  private static final ColumnVersion VERSION = new ColumnVersion(0, "run");
  private static final EncodedColumn COLUMN =
      new EncodedColumn(
          new ColumnHeader(VERSION, "snapshot", new long[0]), new Encoding.Column(1, 0, 0, 0));

  @TempDir Path path;

  @Test
  void evictsTheOldestIdleColumnsAboveTheLimit() {
    BlockCache blocks =
        new BlockCache(new MemoryPool(1 << 20), new CacheDirectory(new SharedDisk(path), 1L << 30));
    try (EncodedShardCache cache = new EncodedShardCache()) {
      for (int age = 0; age < 4; age++) {
        BlockStore store = blocks.createScratchStore();
        StoredColumn stored = new StoredColumn(COLUMN, store, new BlockStore.Block[0]);
        cache.addFile(
            new ShardKey("age-" + age, 0),
            new ColumnFile(CONTENT, new int[] {1}, Map.of(VERSION, stored), store));
        store.markIdle(2 * age * EncodedShardCache.ACTIVE_NANOS);
      }

      cache.expireIdle(2);
      assertThat(cache.listSnapshotIds()).containsExactlyInAnyOrder("age-0", "age-1");
      cache.expireIdle(0);
      assertThat(cache.listSnapshotIds()).containsExactly("age-0");
    }
  }

  @Test
  void dropsTheLinksOfIdleSnapshotsToAFileInUse() {
    BlockCache blocks =
        new BlockCache(new MemoryPool(1 << 20), new CacheDirectory(new SharedDisk(path), 1L << 30));
    BlockStore store = blocks.createPersistentStore(Long.MAX_VALUE);
    StoredColumn stored =
        new StoredColumn(COLUMN, store, new BlockStore.Block[] {store.append(new byte[8])});
    AtomicLong nanoClock = new AtomicLong();
    try (EncodedShardCache cache = new EncodedShardCache(nanoClock::get)) {
      cache.addFile(
          new ShardKey("night-0", 0),
          new ColumnFile(CONTENT, new int[] {1}, Map.of(VERSION, stored), store));
      for (int night = 1; night < 5; night++) {
        nanoClock.addAndGet(EncodedShardCache.ACTIVE_NANOS);
        var _ =
            cache.adoptFiles(new ShardKey("night-" + night, 0), "key", "sum", 1, DonorFilter.ALL);
      }
      var _ = cache.getShard("night-1", 0, List.of(VERSION));

      cache.reclaimHeap(1);
      assertThat(cache.listSnapshotIds())
          .containsExactly("night-1", "night-2", "night-3", "night-4");
      cache.reclaimHeap(1 << 20);
      assertThat(cache.listSnapshotIds()).containsExactly("night-1", "night-4");
    }
  }

  /** An exception would end the worker's only expiry thread. */
  @Test
  void dropsIdleColumnsThatCannotBeWritten() throws IOException {
    // A regular file in place of the cache's directory makes each write fail with DISK_FULL.
    Files.createFile(path.resolve("encoding"));
    MemoryPool pool = new MemoryPool(1 << 20);
    BlockCache blocks = new BlockCache(pool, new CacheDirectory(new SharedDisk(path), 1L << 30));
    try (EncodedShardCache cache = new EncodedShardCache()) {
      for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
        BlockStore store = blocks.createPersistentStore(Long.MAX_VALUE);
        var _ = store.append(new byte[1000]);
        cache.addFile(
            new ShardKey("snapshot", shardIndex),
            new ColumnFile(CONTENT, new int[] {1}, Map.of(), store));
        store.markIdle(2 * EncodedShardCache.ACTIVE_NANOS);
      }
      assertThat(pool.getReservedBytes()).isPositive();

      cache.expireIdle(Long.MAX_VALUE);

      assertThat(cache.listSnapshotIds()).isEmpty();
      assertThat(pool.getReservedBytes()).isZero();
    }
  }
}
