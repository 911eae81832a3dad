package dev.keymine.engine.encoding.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.keymine.engine.encoding.protocol.DonorFilter;
import dev.keymine.engine.encoding.protocol.ScanShard;
import dev.keymine.engine.encoding.protocol.ShardContent;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.file.SharedDisk;
import dev.keymine.storage.spi.TextEvidence;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class EncodedShardCacheTest {
  private static final int SHARD_COUNT = 50_000;
  private static final String LOOKUP_KEY = "schema/1024";

  @TempDir Path path;

  /** It takes about a second. A scan of all shards for each lookup takes many minutes. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void findsEachOfManyEquallyLongFiles() {
    BlockCache blocks =
        new BlockCache(new MemoryPool(1 << 20), new CacheDirectory(new SharedDisk(path), 1L << 30));
    DonorFilter firstOnly = new DonorFilter(Set.of("night-1"));
    try (EncodedShardCache cache = new EncodedShardCache()) {
      for (int i = 0; i < SHARD_COUNT; i++) {
        ShardContent content =
            new ShardContent(
                LOOKUP_KEY,
                new ScanShard.Result(1024, "checksum-" + i, 1, new TextEvidence(false, false)));
        for (String snapshotId : Set.of("night-1", "night-2")) {
          cache.addFile(
              new ShardKey(snapshotId, i),
              new ColumnFile(content, new int[] {1}, Map.of(), blocks.createScratchStore()));
        }
      }

      for (int i = 0; i < SHARD_COUNT; i++) {
        ShardKey key = new ShardKey("night-3", i);
        assertThat(cache.adoptFiles(key, LOOKUP_KEY, "checksum-" + i, 0, DonorFilter.ALL))
            .isEqualTo("night-2");
        assertThat(cache.adoptFiles(key, LOOKUP_KEY, "checksum-" + i, 0, firstOnly))
            .isEqualTo("night-1");
        assertThat(cache.adoptFiles(key, LOOKUP_KEY, "other", 0, DonorFilter.ALL)).isNull();
      }
    }
  }
}
