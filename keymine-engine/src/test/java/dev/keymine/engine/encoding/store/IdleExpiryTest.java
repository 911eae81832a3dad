package dev.keymine.engine.encoding.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.runtime.EngineConfig;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.spi.TextEvidence;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleExpiryTest {
  @TempDir Path path;

  /** An exception would end the worker's only expiry thread. */
  @Test
  void dropsIdleColumnsThatCannotBeWritten() throws IOException {
    // A regular file in place of the cache's directory makes each write fail with DISK_FULL.
    Files.createFile(path.resolve("encoding"));
    MemoryPool pool = new MemoryPool(1 << 20);
    BlockCache blocks =
        new BlockCache(
            pool, new CacheDirectory(new EngineConfig("w", 1, 1 << 20, path, 1L << 30, true, 64)));
    ShardContent content =
        new ShardContent("key", new ScanShard.Result(1, "sum", 1, new TextEvidence(false, false)));
    try (EncodedShardCache cache = new EncodedShardCache()) {
      for (int shardIndex = 0; shardIndex < 2; shardIndex++) {
        BlockStore store = blocks.createPersistentStore(Long.MAX_VALUE);
        var _ = store.append(new byte[1000]);
        cache.addFile(
            new ShardKey("snapshot", shardIndex),
            new ColumnFile(content, new int[] {1}, Map.of(), store));
        store.markIdle(2 * EncodedShardCache.ACTIVE_NANOS);
      }
      assertThat(pool.getReservedBytes()).isPositive();

      cache.expireIdle();

      assertThat(cache.listSnapshotIds()).isEmpty();
      assertThat(pool.getReservedBytes()).isZero();
    }
  }
}
