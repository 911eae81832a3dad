package dev.keymine.engine.encoding.staging;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.keymine.api.JobOptions;
import dev.keymine.common.ErrorCode;
import dev.keymine.common.KeymineException;
import dev.keymine.engine.encoding.store.BlockCache;
import dev.keymine.engine.encoding.store.BlockStore;
import dev.keymine.engine.encoding.store.CacheDirectory;
import dev.keymine.engine.job.JobTag;
import dev.keymine.engine.runtime.MemoryPool;
import dev.keymine.storage.file.DiskUse;
import dev.keymine.storage.file.SharedDisk;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The scan of a large snapshot has nine tenths of the cache, and another writer needs a fifth. */
class SnapshotScansTest {
  private static final int CACHE_BYTES = 100_000;

  private SharedDisk disk;
  private BlockCache cache;
  private SnapshotScans scans;

  @BeforeEach
  void createCache(@TempDir Path path) {
    disk = new SharedDisk(path);
    cache = new BlockCache(new MemoryPool(1 << 20), new CacheDirectory(disk, CACHE_BYTES));
    scans = new SnapshotScans(disk);
  }

  @Test
  void refusesTheLargerOfTwoSnapshots() {
    assertLargeScanIsRefused(() -> runScan("small", CACHE_BYTES / 5, () -> {}));
    assertThat(disk.getCachedBytes()).isEqualTo(CACHE_BYTES / 5);
  }

  @Test
  void refusesASnapshotInsteadOfEndingAJob() {
    assertLargeScanIsRefused(() -> disk.reserveBytes(DiskUse.SPILL, CACHE_BYTES / 5));
    assertThat(disk.getCachedBytes()).isEqualTo(CACHE_BYTES / 5);
  }

  @Test
  void keepsAScanBesideAnOutputThatCanBeSmaller() {
    runScan(
        "large",
        CACHE_BYTES * 9 / 10,
        () ->
            assertThatThrownBy(() -> disk.reserveBytes(DiskUse.SOLE_OUTPUT, CACHE_BYTES / 5))
                .hasMessageContaining("the cache uses"));
    assertThat(disk.getCachedBytes()).isEqualTo(CACHE_BYTES * 9 / 10);
  }

  @Test
  void keepsAScanBesideBlocksThatCanStayInMemory() {
    BlockStore store = cache.createScratchStore();
    var _ = store.append(new byte[CACHE_BYTES / 5]);
    runScan(
        "large",
        CACHE_BYTES * 9 / 10,
        () ->
            assertThatThrownBy(() -> store.evictBlocks(1)).hasMessageContaining("the cache uses"));
    assertThat(disk.getCachedBytes()).isEqualTo(CACHE_BYTES * 9 / 10);
  }

  private void assertLargeScanIsRefused(Runnable otherWrite) {
    assertThatThrownBy(() -> runScan("large", CACHE_BYTES * 9 / 10, otherWrite))
        .hasMessageContaining("the largest snapshot")
        .isInstanceOfSatisfying(
            KeymineException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.DISK_FULL));
  }

  /** Runs {@code action} after the scan has written {@code byteCount} bytes, and before it ends. */
  private void runScan(String jobId, int byteCount, Runnable action) {
    BlockStore store = cache.createScratchStore();
    var _ =
        scans.runScan(
            new JobTag(jobId, 0, "user", JobOptions.Priority.NORMAL),
            store.getFile(),
            () -> {
              BlockStore.Block block = store.appendUncached(new byte[byteCount]);
              action.run();
              return block;
            });
  }
}
